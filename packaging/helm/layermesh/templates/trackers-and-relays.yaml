{{- /* Each is a set of its own, so that adding one restarts no other. */}}
{{- range $role := list "tracker" "relay" }}
{{- $values := get $.Values (print $role "s") }}
{{- $r := dict "root" $ "role" $role "values" $values }}
{{- range $i, $server := $values.servers }}
{{- $name := printf "%s-%s%d" $.Release.Name $role $i }}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ $name }}
  labels: {{- include "layermesh.labels" $r | nindent 4 }}
spec:
  serviceName: {{ $name }}
  replicas: 1
  podManagementPolicy: Parallel
  {{- include "layermesh.updates" . | nindent 2 }}
  selector:
    matchLabels: &labels
      {{- include "layermesh.labels" $r | nindent 6 }}
      layermesh/server: {{ $name }}
  template:
    metadata:
      labels: *labels
    spec:
      {{- include "layermesh.pod" $r | nindent 6 }}
      containers:
        - name: {{ $role }}
          args:
            - {{ $role }}
            - $(LINK)
            - --host={{ $server.host }}
            - --upload-mbps={{ $values.uploadMbps }}
            {{- if eq $role "relay" }}
            - --public-ip={{ $server.ip }}
            {{- end }}
            {{- with $.Values.acmeDirectory }}
            - {{ print "--acme-directory=" . | quote }}
            {{- end }}
            {{- range $values.args }}
            - {{ quote . }}
            {{- end }}
          {{- include "layermesh.container" $r | nindent 10 }}
          {{- include "layermesh.probe" 443 | nindent 10 }}
          env:
            - name: LINK
              valueFrom: { secretKeyRef: { name: {{ $.Release.Name }}-link, key: link } }
          {{- with $values.secret }}
          envFrom: [{ secretRef: { name: {{ quote . }} } }]
          {{- end }}
          volumeMounts:
            - { name: data, mountPath: /var/lib/layermesh }
  {{- include "layermesh.disk" $r | nindent 2 }}
---
{{- $ports := list (dict "protocol" "TCP" "port" 443) (dict "protocol" "UDP" "port" 443) }}
{{ include "layermesh.balancer" (merge (dict "name" $name "pod" (print $name "-0") "server" $server "ports" $ports) $r) }}
{{- end }}
{{- if $values.servers }}
---
{{ include "layermesh.budget" $r }}
{{- end }}
{{- end }}
