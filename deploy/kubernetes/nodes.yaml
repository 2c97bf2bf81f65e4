apiVersion: v1
kind: Service
metadata:
  name: lethe-node
spec:
  clusterIP: None
  publishNotReadyAddresses: true # a node gets ready only by reaching the others
  selector: {app.kubernetes.io/name: lethe-node}
  ports:
    - {name: lethe, port: 7500}
    - {name: metrics, port: 7501}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: lethe-node
spec:
  maxUnavailable: 1 # at any size, since two nodes may share a shard
  selector:
    matchLabels: {app.kubernetes.io/name: lethe-node}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: lethe-node
spec:
  serviceName: lethe-node
  replicas: 3 # the founders in LETHE_PEERS
  ordinals: {start: 1}
  podManagementPolicy: Parallel # none is ready until all have started
  minReadySeconds: 10
  selector:
    matchLabels: {app.kubernetes.io/name: lethe-node, app.kubernetes.io/component: founder}
  template:
    metadata:
      labels: {app.kubernetes.io/name: lethe-node, app.kubernetes.io/component: founder}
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
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app.kubernetes.io/name: lethe-node}
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {app.kubernetes.io/name: lethe-node}
      containers:
        - name: node
          image: lethe
          args:
            - node
            - --dir=/var/lib/lethe/node
            - --witness-dir=/witness
            - --tls=/etc/lethe/node
            - --backup-key=/etc/lethe/backup/backup.key
            - --listen=:7500
            - --metrics-listen=:7501
            - --memory-mb=1024
          env:
            - name: LETHE_NODE_ID
              valueFrom:
                fieldRef: {fieldPath: "metadata.labels['apps.kubernetes.io/pod-index']"}
            - name: LETHE_PEERS
              value: 1=lethe-node-1.lethe-node:7500,2=lethe-node-2.lethe-node:7500,3=lethe-node-3.lethe-node:7500
          ports:
            - {name: lethe, containerPort: 7500}
            - {name: metrics, containerPort: 7501}
          startupProbe:
            httpGet: {scheme: HTTPS, port: metrics, path: /healthz}
            periodSeconds: 2
            timeoutSeconds: 5
            failureThreshold: 300
          livenessProbe:
            httpGet: {scheme: HTTPS, port: metrics, path: /healthz}
            periodSeconds: 10
            timeoutSeconds: 5
            failureThreshold: 6
          readinessProbe:
            httpGet: {scheme: HTTPS, port: metrics, path: /readyz}
            periodSeconds: 2
            timeoutSeconds: 5
            failureThreshold: 2
          resources:
            requests: {cpu: "1", memory: 1536Mi}
            limits: {memory: 1536Mi} # --memory-mb, and room for the page cache
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: data, mountPath: /var/lib/lethe}
            - {name: witness, mountPath: /witness}
            - {name: tls, mountPath: /etc/lethe/node, readOnly: true}
            - {name: backup-key, mountPath: /etc/lethe/backup, readOnly: true}
      volumes:
        # It outlives a container, but not the pod. On the data volume it would be restored
        # with a snapshot, and on a host it could be stale when the pod returns there.
        - name: witness
          emptyDir: {medium: Memory, sizeLimit: 1Mi}
        - name: tls
          secret: {secretName: lethe-node, defaultMode: 0440}
        - name: backup-key
          secret: {secretName: lethe-backup-key, defaultMode: 0440}
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 50Gi}
