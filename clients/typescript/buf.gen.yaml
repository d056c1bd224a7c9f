version: v2
inputs:
  - directory: ../../api
plugins:
  - local: node_modules/.bin/protoc-gen-es
    out: src/generated
    opt: [target=ts, import_extension=js]
