{{/* Each part takes a dictionary with `root`, the `role`, and that role's `values`. */}}

{{- define "layermesh.labels" -}}
app.kubernetes.io/name: layermesh
app.kubernetes.io/instance: {{ .root.Release.Name | quote }}
app.kubernetes.io/component: {{ .role }}
{{- end }}

{{/* What the pods of every role have. */}}
{{- define "layermesh.pod" -}}
# A Service's variables could be taken for misspelt settings.
enableServiceLinks: false
automountServiceAccountToken: false
securityContext:
  runAsNonRoot: true
  runAsUser: 10001
  runAsGroup: 10001
  fsGroup: 10001
  fsGroupChangePolicy: OnRootMismatch
  seccompProfile: { type: RuntimeDefault }
  sysctls:
    - { name: net.ipv4.ip_unprivileged_port_start, value: "443" }
imagePullSecrets: {{ toJson .root.Values.imagePullSecrets }}
nodeSelector: {{ toJson .values.nodeSelector }}
tolerations: {{ toJson .values.tolerations }}
affinity:
  podAntiAffinity:
    {{- if eq .role "member" }}
    # Two members on one node would be a majority that fails at once.
    requiredDuringSchedulingIgnoredDuringExecution:
      - topologyKey: kubernetes.io/hostname
        labelSelector:
          matchLabels: {{- include "layermesh.labels" . | nindent 12 }}
    {{- end }}
    preferredDuringSchedulingIgnoredDuringExecution:
      {{- range list "kubernetes.io/hostname" "topology.kubernetes.io/zone" }}
      - weight: 100
        podAffinityTerm:
          topologyKey: {{ . }}
          labelSelector:
            matchLabels: {{- include "layermesh.labels" $ | nindent 14 }}
      {{- end }}
{{- end }}

{{/* Kubernetes would update every set at once, and a member while another is down. The notes restart one pod at a time. */}}
{{- define "layermesh.updates" -}}
updateStrategy: { type: OnDelete }
{{- end }}

{{- define "layermesh.container" -}}
image: {{ required "set image to one that you have built from the Dockerfile" .root.Values.image | quote }}
resources: {{ toJson .values.resources }}
securityContext:
  allowPrivilegeEscalation: false
  readOnlyRootFilesystem: true
  # The image's program is marked with this capability, and does not start where it is forbidden.
  capabilities: { drop: [ALL], add: [NET_BIND_SERVICE] }
{{- end }}

{{/* Readiness paces restarts and evictions, and nothing else. There is no liveness probe: /healthz fails for faults that a restart makes worse. */}}
{{- define "layermesh.probe" -}}
readinessProbe:
  httpGet: { scheme: HTTPS, port: {{ . }}, path: /healthz }
  periodSeconds: 5
  timeoutSeconds: 4 # a member may take 2 s to confirm with its group
{{- end }}

{{- define "layermesh.disk" -}}
volumeClaimTemplates:
  - metadata: { name: data }
    spec:
      accessModes: [ReadWriteOnce]
      {{- with .root.Values.storageClass }}
      storageClassName: {{ quote . }}
      {{- end }}
      resources:
        requests: { storage: {{ quote .values.disk }} }
{{- end }}

{{- define "layermesh.secrets" -}}
- name: secrets
  secret: { secretName: {{ .Release.Name }}-secrets, optional: true, defaultMode: 0440 }
{{- end }}

{{/* One pod's public address. It also takes the `name`, the `pod`, the `server` and the `ports`. */}}
{{- define "layermesh.balancer" -}}
apiVersion: v1
kind: Service
metadata:
  name: {{ .name }}
  labels: {{- include "layermesh.labels" . | nindent 4 }}
  annotations: {{ toJson (.server.annotations | default dict) }}
spec:
  type: LoadBalancer
  {{- with .server.ip }}
  loadBalancerIP: {{ quote . }}
  {{- end }}
  # Viewers' own addresses must show, since a flood is told from a crowd by them.
  externalTrafficPolicy: Local
  # A certificate is ordered before a pod is ready, and trackers and relays work on while the origin is down.
  publishNotReadyAddresses: true
  selector:
    statefulset.kubernetes.io/pod-name: {{ .pod }}
  ports:
    {{- range .ports }}
    - { name: {{ lower .protocol }}-{{ .port }}, protocol: {{ .protocol }}, port: {{ .port }}, targetPort: {{ .port }} }
    {{- end }}
{{- end }}

{{- define "layermesh.budget" -}}
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ .root.Release.Name }}-{{ .role }}
  labels: {{- include "layermesh.labels" . | nindent 4 }}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {{- include "layermesh.labels" . | nindent 6 }}
{{- end }}
