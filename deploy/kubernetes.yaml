# Nodes keep nothing that must survive, and find each other through the store: hence a Deployment.
# Set the image and REPRISE_STORE, and give the service account access to the bucket.
apiVersion: v1
kind: ServiceAccount
metadata:
  name: reprise
automountServiceAccountToken: false
---
apiVersion: apps/v1
kind: Deployment
metadata:
  name: reprise
spec:
  replicas: 3
  strategy:
    rollingUpdate: {maxSurge: 1, maxUnavailable: 0}
  selector:
    matchLabels: {app: reprise}
  template:
    metadata:
      labels: {app: reprise}
    spec:
      serviceAccountName: reprise
      enableServiceLinks: false
      # On SIGTERM a node first moves its work away.
      terminationGracePeriodSeconds: 120
      securityContext:
        runAsNonRoot: true
        fsGroup: 10001
        seccompProfile: {type: RuntimeDefault}
      topologySpreadConstraints:
        - maxSkew: 1
          topologyKey: kubernetes.io/hostname
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {app: reprise}
      containers:
        - name: node
          image: reprise
          args:
            - node
            - --dir=/var/cache/reprise
            - --listen=0.0.0.0:7400
            - --advertise=$(POD_IP)
            - --metrics=0.0.0.0:7401
            - --memory=8G
            # For 50 GB of live state and as much for heirs. See docs/guides/sizing.md.
            - --disk=200G
            - --log-disk=20G
          env:
            - {name: REPRISE_STORE, value: "s3://BUCKET/PREFIX?region=eu-west-2"}
            - {name: REPRISE_JAVA_OPTS, value: -Xmx4g}
            - name: POD_IP
              valueFrom:
                fieldRef: {fieldPath: status.podIP}
          ports:
            - {name: cluster, containerPort: 7400}
            - {name: metrics, containerPort: 7401}
          readinessProbe:
            httpGet: {path: /healthz, port: metrics, scheme: HTTPS}
            timeoutSeconds: 5
          resources:
            requests: {cpu: "4", memory: 14Gi, ephemeral-storage: 230Gi}
            limits: {memory: 14Gi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: cache, mountPath: /var/cache/reprise}
            - {name: tmp, mountPath: /tmp}
      volumes:
        - {name: cache, emptyDir: {}}
        - {name: tmp, emptyDir: {}}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: reprise
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app: reprise}
---
# Any one node answers for the whole cluster, so scrape this service, not each pod.
apiVersion: v1
kind: Service
metadata:
  name: reprise-metrics
spec:
  selector: {app: reprise}
  ports:
    - {name: metrics, port: 7401}
