# `make test` runs every check. It needs Go, Node 20 and a C compiler for the race
# detector, and fetches the rest. To add a check, add its target to `test`.

.PHONY: build test lint test-go test-planted test-typescript test-console plots show

build:
	CGO_ENABLED=0 go build -trimpath -o bin/ ./cmd/...

test: lint test-go test-planted test-console test-typescript

lint:
	@files=$$(gofmt -l .); test -z "$$files" || { echo "Run gofmt -w on:" $$files >&2; exit 1; }
	go vet ./...
	go vet -tags show ./internal/lab/show
	go tool -modfile=tools/go.mod staticcheck ./...
	cd tools && go vet ./... && go tool staticcheck ./...

# Under the race detector Pebble takes a stack trace for every table lookup, so
# the store's long sweeps run without it, and only their short forms with it.
test-go:
	go test -race -timeout 30m $$(go list ./... | grep -v /internal/store$$)
	go test -race -timeout 30m -short ./internal/store
	go test ./internal/store
	go test -C tools ./...
	go test -exec 'env GODEBUG=cpu.avx512ifma=off' ./internal/group/... ./internal/sign ./internal/share ./internal/batch

# The TypeScript client: the shared vectors, and then Go driving it. One test
# needs Chromium, and is skipped without it unless CHROMIUM names a browser.
test-typescript:
	@command -v npm >/dev/null || { echo "Install Node 20.19 or later to test the TypeScript client." >&2; exit 1; }
	cd clients/typescript && npm ci --ignore-scripts --no-audit --no-fund && npm test
	go vet -tags typescript ./client
	go test -tags typescript -count 1 -run TypeScript ./client

# The lab must catch each of the bugs that this plants in the system.
test-planted:
	go test -count=1 -parallel 4 -timeout 30m ./internal/lab/planted -planted

# The console's page, in headless Chromium. Add ARGS=-screenshots=DIR to see it.
test-console:
	.ci/chromium
	go vet -tags browser ./internal/console
	go test -tags browser -count 1 -run Browser ./internal/console $(ARGS)

# Draws the figures that docs/plots/plots.json lists. tools/plot gives its format.
plots:
	go run -C tools ./plot ../docs/plots/plots.json ../docs/reports

# What docs/reports/shown.md reports. It wants 32 cores to itself for 20 minutes.
# For less: make show ARGS='-run Dead -dealers 7'
show:
	go test -tags show -count 1 -timeout 1h -v ./internal/lab/show $(ARGS)
