apiVersion: v1
kind: Service
metadata:
  name: lethe
spec:
  selector: {app.kubernetes.io/name: lethe-gateway}
  ports:
    - {name: https, port: 7400}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: lethe-gateway
spec:
  maxUnavailable: 1
  unhealthyPodEvictionPolicy: AlwaysAllow
  selector:
    matchLabels: {app.kubernetes.io/name: lethe-gateway}
---
apiVersion: apps/v1
kind: Deployment
metadata:
  name: lethe-gateway
spec:
  replicas: 2
  selector:
    matchLabels: {app.kubernetes.io/name: lethe-gateway}
  template:
    metadata:
      labels: {app.kubernetes.io/name: lethe-gateway}
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false # their variables would begin with LETHE_, as flags do
      securityContext:
        runAsNonRoot: true
        runAsUser: 65532
        runAsGroup: 65532
        fsGroup: 65532
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      topologySpreadConstraints:
        - topologyKey: kubernetes.io/hostname
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {app.kubernetes.io/name: lethe-gateway}
      containers:
        - name: gateway
          image: lethe
          args:
            - gateway
            - --tls=/etc/lethe/gateway
            - --listen=:7400
            - --nodes=lethe-node-1.lethe-node:7500,lethe-node-2.lethe-node:7500,lethe-node-3.lethe-node:7500
          ports:
            - {name: https, containerPort: 7400}
          livenessProbe:
            httpGet: {scheme: HTTPS, port: https, path: /healthz}
            timeoutSeconds: 5
            failureThreshold: 6
          readinessProbe:
            httpGet: {scheme: HTTPS, port: https, path: /readyz}
            periodSeconds: 2
            timeoutSeconds: 5
          lifecycle:
            preStop:
              sleep: {seconds: 5} # until the Service has stopped sending it new connections
          resources:
            requests: {cpu: 500m, memory: 512Mi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: tls, mountPath: /etc/lethe/gateway, readOnly: true}
      volumes:
        - name: tls
          secret: {secretName: lethe-gateway, defaultMode: 0440}
