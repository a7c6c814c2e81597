# The generated code is committed, so that building needs only Go.
# After changing the schema, run `buf generate` in this folder.
version: v2
plugins:
  - local: protoc-gen-go
    out: .
    opt: paths=source_relative
  - local: protoc-gen-connect-go
    out: .
    opt: [paths=source_relative, simple]
