{{- $server := list . "server" -}}
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}-server
  labels: {{- include "pagefold.labels" $server | nindent 4 }}
spec:
  clusterIP: None
  # A server that is starting, or handing its databases over, must keep its name.
  publishNotReadyAddresses: true
  selector: {{- include "pagefold.labels" $server | nindent 4 }}
  ports:
    - { name: pagefold, port: 7433 }
    - { name: metrics, port: 9433 }
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ .Release.Name }}-server
  labels: {{- include "pagefold.labels" $server | nindent 4 }}
spec:
  serviceName: {{ .Release.Name }}-server
  replicas: {{ .Values.server.replicas }}
  podManagementPolicy: Parallel
  minReadySeconds: 10
  selector:
    matchLabels: {{- include "pagefold.labels" $server | nindent 6 }}
  template:
    metadata:
      labels: {{- include "pagefold.labels" $server | nindent 8 }}
    spec:
      {{- include "pagefold.pod" $server | nindent 6 }}
      {{- with .Values.server.serviceAccountName }}
      serviceAccountName: {{ quote . }}
      {{- end }}
      # On SIGTERM a server hands its databases to the others.
      terminationGracePeriodSeconds: 60
      containers:
        - {{- include "pagefold.container" $server | nindent 10 }}
          args:
            - serve
            - --data=/var/lib/pagefold
            - --listen=$(POD_NAME):7433
            - --advertise=$(POD_NAME).{{ include "pagefold.domain" . }}:7433
            - --metrics=+2000
            - --rack=$(NODE_NAME)
            - --cache={{ .Values.server.cache }}
            - --tls-cert=/etc/pagefold/tls/tls.crt
            - --tls-key=/etc/pagefold/tls/tls.key
            - --token-keys=/etc/pagefold/tokens/trusted.keys
            - {{ print "--packs=" .Values.packs | quote }}
            {{- range .Values.etcd }}
            - {{ print "--etcd=" . | quote }}
            {{- end }}
          env:
            - { name: POD_NAME, valueFrom: { fieldRef: { fieldPath: metadata.name } } }
            - { name: NODE_NAME, valueFrom: { fieldRef: { fieldPath: spec.nodeName } } }
            - { name: PAGEFOLD_CA, value: /etc/pagefold/tls/ca.crt }
            {{- if .Values.etcdSecret }}
            - { name: PAGEFOLD_ETCD_CA, value: /etc/pagefold/etcd/ca.crt }
            - { name: PAGEFOLD_ETCD_CERT, value: /etc/pagefold/etcd/tls.crt }
            - { name: PAGEFOLD_ETCD_KEY, value: /etc/pagefold/etcd/tls.key }
            {{- end }}
            {{- range $name, $value := .Values.server.env }}
            - { name: {{ quote $name }}, value: {{ quote $value }} }
            {{- end }}
          {{- with .Values.packsSecret }}
          envFrom:
            - secretRef: { name: {{ quote . }} }
          {{- end }}
          ports:
            - { name: pagefold, containerPort: 7433 }
            - { name: metrics, containerPort: 9433 }
          startupProbe: { httpGet: { path: /healthz, port: metrics }, periodSeconds: 2, failureThreshold: 150 }
          livenessProbe: { httpGet: { path: /healthz, port: metrics }, timeoutSeconds: 5 }
          readinessProbe: { httpGet: { path: /readyz, port: metrics }, timeoutSeconds: 5 }
          volumeMounts:
            - { name: data, mountPath: /var/lib/pagefold }
            - { name: tmp, mountPath: /tmp }
            - { name: tls, mountPath: /etc/pagefold/tls, readOnly: true }
            - { name: tokens, mountPath: /etc/pagefold/tokens, readOnly: true }
            {{- if .Values.etcdSecret }}
            - { name: etcd, mountPath: /etc/pagefold/etcd, readOnly: true }
            {{- end }}
      volumes:
        - { name: tmp, emptyDir: {} }
        - { name: tls, secret: { secretName: {{ quote .Values.tlsSecret }} } }
        - { name: tokens, secret: { secretName: {{ quote .Values.tokenKeysSecret }} } }
        {{- with .Values.etcdSecret }}
        - { name: etcd, secret: { secretName: {{ quote . }} } }
        {{- end }}
  volumeClaimTemplates:
    - metadata: { name: data }
      spec:
        accessModes: [ReadWriteOnce]
        {{- with .Values.server.storageClassName }}
        storageClassName: {{ quote . }}
        {{- end }}
        resources:
          requests: { storage: {{ quote .Values.server.disk }} }
---
{{ include "pagefold.budget" $server }}
