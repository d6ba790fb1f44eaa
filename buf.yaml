version: v2
modules:
  - path: proto
lint:
  use: [BASIC]
breaking:
  # No release reads or writes a message of this file.
  ignore: [proto/maren/v1/recovery.proto]
