{{- if .Values.gateway.replicas }}
{{- $gateway := list . "gateway" -}}
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}-gateway
  labels: {{- include "pagefold.labels" $gateway | nindent 4 }}
spec:
  type: {{ .Values.gateway.serviceType }}
  # An interactive transaction lives in the gateway that began it.
  sessionAffinity: ClientIP
  selector: {{- include "pagefold.labels" $gateway | nindent 4 }}
  ports:
    - { name: https, port: 443, targetPort: https }
---
apiVersion: apps/v1
kind: Deployment
metadata:
  name: {{ .Release.Name }}-gateway
  labels: {{- include "pagefold.labels" $gateway | nindent 4 }}
spec:
  replicas: {{ .Values.gateway.replicas }}
  selector:
    matchLabels: {{- include "pagefold.labels" $gateway | nindent 6 }}
  template:
    metadata:
      labels: {{- include "pagefold.labels" $gateway | nindent 8 }}
    spec:
      {{- include "pagefold.pod" $gateway | nindent 6 }}
      terminationGracePeriodSeconds: 60
      containers:
        - {{- include "pagefold.container" $gateway | nindent 10 }}
          args:
            - gateway
            - {{ print "--listen=" .Values.gateway.listen ":8443" | quote }}
            - --tls-cert=/etc/pagefold/tls/tls.crt
            - --tls-key=/etc/pagefold/tls/tls.key
            - --token-keys=/etc/pagefold/tokens/trusted.keys
          env:
            - { name: PAGEFOLD_URL, value: {{ include "pagefold.url" . | quote }} }
            - { name: PAGEFOLD_CA, value: /etc/pagefold/servers/ca.crt }
            {{- range $name, $value := .Values.gateway.env }}
            - { name: {{ quote $name }}, value: {{ quote $value }} }
            {{- end }}
          ports:
            - { name: https, containerPort: 8443 }
          livenessProbe: { httpGet: { path: /health, port: https, scheme: HTTPS }, timeoutSeconds: 5 }
          readinessProbe: { httpGet: { path: /health, port: https, scheme: HTTPS }, timeoutSeconds: 5 }
          # The Service takes a moment to stop sending it new callers.
          lifecycle: { preStop: { sleep: { seconds: 5 } } }
          volumeMounts:
            - { name: tmp, mountPath: /tmp }
            - { name: tls, mountPath: /etc/pagefold/tls, readOnly: true }
            - { name: tokens, mountPath: /etc/pagefold/tokens, readOnly: true }
            - { name: servers, mountPath: /etc/pagefold/servers, readOnly: true }
      volumes:
        - { name: tmp, emptyDir: {} }
        - { name: tls, secret: { secretName: {{ .Values.gateway.tlsSecret | default .Values.tlsSecret | quote }} } }
        - { name: tokens, secret: { secretName: {{ quote .Values.tokenKeysSecret }} } }
        - { name: servers, secret: { secretName: {{ quote .Values.tlsSecret }}, items: [{ key: ca.crt, path: ca.crt }] } }
---
{{ include "pagefold.budget" $gateway }}
{{- end }}
