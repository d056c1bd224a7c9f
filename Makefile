# `make test` runs every check. It needs Go, and a C compiler for the race
# detector; Go fetches the rest. To add a check, add its target to `test`.

.PHONY: build test lint test-go

build:
	CGO_ENABLED=0 go build -trimpath -o bin/ ./cmd/...

test: lint test-go

lint:
	@files=$$(gofmt -l .); test -z "$$files" || { echo "Run gofmt -w on:" $$files >&2; exit 1; }
	go vet ./...
	go tool -modfile=tools/go.mod staticcheck ./...

# Under the race detector Pebble takes a stack trace for every table lookup, so
# the store's long sweeps run without it, and only their short forms with it.
test-go:
	go test -race -timeout 30m $$(go list ./... | grep -v /internal/store$$)
	go test -race -timeout 30m -short ./internal/store
	go test ./internal/store
