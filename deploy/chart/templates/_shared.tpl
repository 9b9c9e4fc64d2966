{{/* These take a list of the chart's root and "server" or "gateway". */}}

{{- define "pagefold.labels" -}}
app.kubernetes.io/name: pagefold
app.kubernetes.io/instance: {{ (first .).Release.Name | quote }}
app.kubernetes.io/component: {{ last . }}
{{- end }}

{{- define "pagefold.pod" -}}
{{- $values := index (first .).Values (last .) -}}
automountServiceAccountToken: false
# Otherwise a Service named pagefold would set variables that look like ours.
enableServiceLinks: false
imagePullSecrets: {{ toJson (first .).Values.imagePullSecrets }}
nodeSelector: {{ toJson $values.nodeSelector }}
tolerations: {{ toJson $values.tolerations }}
securityContext:
  runAsNonRoot: true
  runAsUser: 7433
  runAsGroup: 7433
  fsGroup: 7433
  fsGroupChangePolicy: OnRootMismatch
  seccompProfile: { type: RuntimeDefault }
topologySpreadConstraints:
{{- range list "topology.kubernetes.io/zone" "kubernetes.io/hostname" }}
  - topologyKey: {{ . }}
    maxSkew: 1
    whenUnsatisfiable: ScheduleAnyway
    labelSelector:
      matchLabels: {{- include "pagefold.labels" $ | nindent 8 }}
{{- end }}
{{- end }}

{{- define "pagefold.container" -}}
name: {{ last . }}
image: {{ (first .).Values.image | quote }}
resources: {{ toJson (index (first .).Values (last .)).resources }}
securityContext:
  readOnlyRootFilesystem: true
  allowPrivilegeEscalation: false
  capabilities: { drop: [ALL] }
{{- end }}

{{- define "pagefold.budget" -}}
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ (first .).Release.Name }}-{{ last . }}
spec:
  maxUnavailable: 1
  unhealthyPodEvictionPolicy: AlwaysAllow
  selector:
    matchLabels: {{- include "pagefold.labels" . | nindent 6 }}
{{- end }}

{{/* These take the root. */}}

{{- define "pagefold.domain" -}}
{{ .Release.Name }}-server.{{ .Release.Namespace }}.svc.{{ .Values.clusterDomain }}
{{- end }}

{{- define "pagefold.url" -}}
pagefolds://
{{- range until (min 3 .Values.server.replicas | int) }}
{{- if . }},{{ end }}{{ $.Release.Name }}-server-{{ . }}.{{ include "pagefold.domain" $ }}:7433
{{- end }}
{{- end }}
