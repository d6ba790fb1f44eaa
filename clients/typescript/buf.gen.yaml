version: v2
inputs:
  - directory: ../..
    paths:
      - ../../proto/maren/v1/ledger.proto
      - ../../proto/maren/v1/runtime_service.proto
      - ../../proto/maren/v1/validator_service.proto
plugins:
  - local: protoc-gen-es
    out: src/gen
    include_imports: true
    opt: [target=ts, import_extension=js]
