# Where you pushed the image of scripts/build-release, with its tag.
image: ""
imagePullSecrets: []

# `id` and `name` in the kernel.toml that `vatkeep init` made. Give the ID as a string.
id: ""
name: ""
# The text of its roster.toml. A new volume starts from this, so it must list the key in `secret`.
roster: ""
# A Secret with its key.pem, and any backup.keys, archive.key and archive.credentials.
secret: ""
# A Secret of type kubernetes.io/tls, for the client port.
tlsSecret: ""

# 3, or 2. A pair loses nothing with a volume, but serves nothing while either pod is away. Choose it at the install.
copies: 3

# Where clients reach each copy. Default: the pods' names in the cluster.
clientUrls: []
# More tables for kernel.toml, such as [archive] or [limits].
extraConfig: ""

# Pods that start while this is true run no kernel, so that `restore` and `incarnation new` can be run in them.
stopped: false

# Each copy gets a Service of this type, such as LoadBalancer, for peers and clients outside the cluster.
publicServiceType: ""

storage:
  size: 100Gi
  className: ""
# No two copies share one of these. Use topology.kubernetes.io/zone if there are three zones.
spreadBy: kubernetes.io/hostname
resources:
  requests: { cpu: "2", memory: 4Gi }
  limits: { memory: 4Gi }
