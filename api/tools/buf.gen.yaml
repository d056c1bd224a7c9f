version: v2
inputs:
  - directory: ..
plugins:
  - local: [go, tool, protoc-gen-go]
    out: ../..
    opt: module=tidewater.example/sealed
  - local: [go, tool, protoc-gen-connect-go]
    out: ../..
    opt: [module=tidewater.example/sealed, package_suffix=]
