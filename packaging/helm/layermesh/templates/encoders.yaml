{{- $e := dict "root" $ "role" "encoder" "values" .Values.encoders }}
{{- $origins := list }}
{{- range .Values.members.servers }}
{{- $origins = append $origins (printf "https://%s:8081" .host) }}
{{- end }}
{{- range $i, $server := .Values.encoders.servers }}
{{- $name := printf "%s-encoder%d" $.Release.Name $i }}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ $name }}
  labels: {{- include "layermesh.labels" $e | nindent 4 }}
spec:
  serviceName: {{ $name }}
  replicas: 1
  podManagementPolicy: Parallel
  {{- include "layermesh.updates" . | nindent 2 }}
  selector:
    matchLabels: &labels
      {{- include "layermesh.labels" $e | nindent 6 }}
      layermesh/server: {{ $name }}
  template:
    metadata:
      labels: *labels
    spec:
      {{- include "layermesh.pod" $e | nindent 6 }}
      initContainers:
        # ffmpeg parses whatever is sent to it, so the encoder gets a copy of the token, and cannot read the signing key.
        - name: token
          command: [sh, -c]
          args:
            - trap exit TERM; until [ -s /run/layermesh/secrets/secrets ]; do echo "waiting for the Secret {{ $.Release.Name }}-secrets; see helm get notes"; sleep 5; done;
              umask 077; sed -n "s/^ingest_token = .\([^'\"]*\).*/\1/p" /run/layermesh/secrets/secrets >ingest.token && test -s ingest.token
          {{- include "layermesh.container" $e | nindent 10 }}
          volumeMounts:
            - { name: data, mountPath: /var/lib/layermesh }
            - { name: secrets, mountPath: /run/layermesh/secrets, readOnly: true }
      containers:
        - name: encoder
          args:
            - encode
            - --origin={{ join "," $origins }}
            - --token-file=ingest.token
            - --receipts=receipts
            {{- range $server.args }}
            - {{ quote . }}
            {{- end }}
          {{- include "layermesh.container" $e | nindent 10 }}
          # An encoder has no port to ask. It counts as a standby once it has run for long enough to have a picture.
          readinessProbe: { exec: { command: ["true"] }, initialDelaySeconds: 30 }
          {{- with $.Values.encoders.secret }}
          envFrom: [{ secretRef: { name: {{ quote . }} } }]
          {{- end }}
          volumeMounts:
            - { name: data, mountPath: /var/lib/layermesh }
            - { name: tmp, mountPath: /tmp }
      volumes:
        - { name: data, emptyDir: {} }
        - { name: tmp, emptyDir: {} }
        {{- include "layermesh.secrets" $ | nindent 8 }}
{{- if $server.port }}
---
{{ include "layermesh.balancer" (merge (dict "name" $name "pod" (print $name "-0") "server" $server "ports" (list $server)) $e) }}
{{- end }}
{{- end }}
{{- if .Values.encoders.servers }}
---
{{ include "layermesh.budget" $e }}
{{- end }}
