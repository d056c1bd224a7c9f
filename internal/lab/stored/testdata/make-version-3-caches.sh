#!/usr/bin/env bash
# This made version-3-caches.tar.gz, which is unpacked over version-3.tar.gz. Never make that file again.
#
#	make-version-3-caches.sh CHECKOUT version-3.tar.gz OUT.tar.gz
#
# CHECKOUT is of commit d4cfc1f8. The ledger in version-3.tar.gz is too small for two kinds of file, so this has
# that commit's own packages write them:
#   - The outbox of m0 gets 131,072 more uses of made-up references, and so the index stamp.index.
#   - The node n0 gets a file of pins, as if a bucket held its archive. The copy of a volume's file has the
#     version "VOLUME.KIND", and a size of 1,000 bytes more than the volume's number.
set -euo pipefail
checkout=$(realpath "$1") ledger=$(realpath "$2") out=$(realpath "$3") work=$(mktemp -d)
[ "$(git -C "$checkout" rev-parse --short=8 HEAD)" = d4cfc1f8 ]
trap 'rm -rf "$work"' EXIT

cat >"$work/main.go" <<'EOF'
package main

import (
	"encoding/binary"
	"fmt"

	"tidewater.example/sealed/internal/protocol/genesis"
	"tidewater.example/sealed/internal/storage/archive"
	"tidewater.example/sealed/internal/storage/archive/s3"
	"tidewater.example/sealed/internal/storage/cold"
	"tidewater.example/sealed/internal/storage/disk"
	"tidewater.example/sealed/internal/storage/member"
	"tidewater.example/sealed/internal/storage/volume"
)

func main() {
	uses := member.NewUseLog("run/members/m0/outbox")
	var use member.Use
	for i := range uint32(1 << 17) {
		binary.BigEndian.PutUint32(use.Mark[:], i)
		must(0, uses.Add(use))
	}
	must(uses.Of(use.Mark))

	const history = "run/data/n0/history"
	catalogue, bucket := volume.ReadCatalogue(disk.OS, history), must(s3.Open("s3://sealed/n0?endpoint=http://127.0.0.1:1"))
	site := cold.NewReader(must(genesis.Load("run/genesis.json")), catalogue, bucket).KeepPins(disk.OS, history).Sites[0]
	for number := range catalogue.Len() {
		for _, kind := range []volume.Kind{volume.Common, volume.Seals, 0} {
			record := catalogue.At(number)
			name := record.Name(must(genesis.Load("run/genesis.json")).ID(), kind)
			must(0, site.Pin(record, kind, archive.Copy{Name: name, Version: fmt.Sprintf("%d.%d", number, kind), Size: 1000 + int64(number)}))
		}
	}
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}
EOF
# The program imports internal packages, so the compiler must see it inside the checkout.
echo "{\"Replace\": {\"$checkout/cmd/caches/main.go\": \"$work/main.go\"}}" >"$work/overlay.json"
go build -C "$checkout" -overlay "$work/overlay.json" -o "$work/caches" ./cmd/caches

cd "$work"
tar --extract --file "$ledger"
AWS_ACCESS_KEY_ID=none AWS_SECRET_ACCESS_KEY=none ./caches
tar --create --gzip --file "$out" --owner 0 --group 0 --numeric-owner run/members/m0/outbox/stamp{,.index} run/data/n0/history/pins-*
