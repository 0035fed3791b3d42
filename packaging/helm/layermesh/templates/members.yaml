{{- $m := dict "root" $ "role" "member" "values" .Values.members }}
{{- $name := printf "%s-member" .Release.Name }}
{{- if not (has (len .Values.members.servers) (list 3 5)) }}
{{- fail "list three or five members.servers, each with a host and an ip" }}
{{- end }}
{{- if not .Values.ice }}
{{- fail "list a STUN server in ice, such as stun:stun.example.org:3478" }}
{{- end }}
{{- $all := concat .Values.members.servers .Values.trackers.servers .Values.relays.servers }}
{{- $taken := list }}
{{- range $all }}
{{- if or (has .host $taken) (has .ip $taken) }}
{{- fail (printf "%s has another server's host or ip; give each its own" .host) }}
{{- end }}
{{- $taken = concat $taken (list .host .ip) }}
{{- end }}

{{- $members := list }}
{{- range $i, $_ := .Values.members.servers }}
{{- $members = append $members (printf "%s-%d.%s.%s.svc:8084" $name $i $name $.Release.Namespace) }}
{{- end }}
{{- $listed := dict "trackers" list "relays" list }}
{{- range $kind := list "trackers" "relays" }}
{{- range (get $.Values $kind).servers }}
{{- $_ := set $listed $kind (append (get $listed $kind) (print "https://" .host)) }}
{{- end }}
{{- end }}
{{- $files := dict }}
{{- range $i, $server := .Values.members.servers }}
{{- $lines := list
  (printf "host = %s" (toJson $server.host))
  (printf "public_ips = [%s]" (toJson $server.ip))
  (printf "member = %s" (toJson (index $members $i)))
  (printf "members = %s" (toJson $members))
  "admin = \":8081\""
  (printf "upload_mbps = %v" $.Values.members.uploadMbps)
  (printf "ice = %s" (toJson $.Values.ice))
  (printf "trackers = %s" (toJson $listed.trackers))
  (printf "relays = %s" (toJson $listed.relays)) }}
{{- with $.Values.acmeDirectory }}
{{- $lines = append $lines (printf "acme_directory = %s" (toJson .)) }}
{{- end }}
{{- $_ := set $files (printf "%s-%d.toml" $name $i) (append $lines $.Values.settings | join "\n") }}
{{- end -}}

apiVersion: v1
kind: ConfigMap
metadata:
  name: {{ $name }}
  labels: {{- include "layermesh.labels" $m | nindent 4 }}
data: {{- toYaml $files | nindent 2 }}
---
# The names by which members reach each other, which they must do before any is ready.
apiVersion: v1
kind: Service
metadata:
  name: {{ $name }}
  labels: {{- include "layermesh.labels" $m | nindent 4 }}
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {{- include "layermesh.labels" $m | nindent 4 }}
  ports:
    - { name: group, port: 8084 }
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ $name }}
  labels: {{- include "layermesh.labels" $m | nindent 4 }}
spec:
  serviceName: {{ $name }}
  replicas: {{ len $members }}
  podManagementPolicy: Parallel # the first is not ready until the last has started
  {{- include "layermesh.updates" . | nindent 2 }}
  selector:
    matchLabels: {{- include "layermesh.labels" $m | nindent 6 }}
  template:
    metadata:
      labels: {{- include "layermesh.labels" $m | nindent 8 }}
      annotations:
        checksum/settings: {{ toJson $files | sha256sum | quote }}
    spec:
      {{- include "layermesh.pod" $m | nindent 6 }}
      initContainers:
        # No pod ever begins a broadcast, or one that lost its disk would sign the same numbers again. A person does, once, in this container.
        - name: secrets
          command: [sh, -c]
          args:
            - trap exit TERM; until [ -s /run/layermesh/secrets/secrets ]; do echo "waiting for the Secret {{ .Release.Name }}-secrets; see helm get notes"; sleep 5; done;
              exec layermesh group import </run/layermesh/secrets/secrets
          {{- include "layermesh.container" $m | nindent 10 }}
          env: &env
            - name: POD
              valueFrom: { fieldRef: { fieldPath: metadata.name } }
          volumeMounts:
            - { name: data, mountPath: /var/lib/layermesh }
            - &settings { name: settings, mountPath: /etc/layermesh/origin.toml, subPathExpr: $(POD).toml, readOnly: true }
            - { name: secrets, mountPath: /run/layermesh/secrets, readOnly: true }
      containers:
        - name: origin
          args: [origin, --config, /etc/layermesh/origin.toml]
          {{- include "layermesh.container" $m | nindent 10 }}
          {{- include "layermesh.probe" 8081 | nindent 10 }}
          env: *env
          volumeMounts:
            - { name: data, mountPath: /var/lib/layermesh }
            - *settings
      volumes:
        - name: settings
          configMap: { name: {{ $name }} }
        {{- include "layermesh.secrets" $ | nindent 8 }}
  {{- include "layermesh.disk" $m | nindent 2 }}
---
{{ include "layermesh.budget" $m }}
---
apiVersion: networking.k8s.io/v1
kind: NetworkPolicy
metadata:
  name: {{ $name }}
  labels: {{- include "layermesh.labels" $m | nindent 4 }}
spec:
  podSelector:
    matchLabels: {{- include "layermesh.labels" $m | nindent 6 }}
  policyTypes: [Ingress]
  ingress:
    - ports: [{ protocol: TCP, port: 443 }, { protocol: UDP, port: 443 }]
    - ports: [{ protocol: TCP, port: 8081 }]
      from:
        - podSelector: {}
        {{- range .Values.adminFrom }}
        - ipBlock: { cidr: {{ quote . }} }
        {{- end }}
    - ports: [{ protocol: TCP, port: 8084 }]
      from:
        - podSelector:
            matchLabels: {{- include "layermesh.labels" $m | nindent 14 }}
{{- $ports := list (dict "protocol" "TCP" "port" 443) (dict "protocol" "UDP" "port" 443) (dict "protocol" "TCP" "port" 8081) }}
{{- range $i, $server := .Values.members.servers }}
{{- $pod := printf "%s-%d" $name $i }}
---
{{ include "layermesh.balancer" (merge (dict "name" $pod "pod" $pod "server" $server "ports" $ports) $m) }}
{{- end }}
