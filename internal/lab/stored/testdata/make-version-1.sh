#!/usr/bin/env bash
# This made version-1.tar.gz, and says what is in it. Never make that file again: it stands for what users have stored.
#
#	make-version-1.sh CHECKOUT OUT.tar.gz
#
# CHECKOUT is of commit 8315baf. Every key in the archive was made for it, and guards nothing.
set -euo pipefail
checkout=$(realpath "$1") out=$(realpath "$2") work=$(mktemp -d)
[ "$(git -C "$checkout" rev-parse --short=7 HEAD)" = 8315baf ]
PATH=$work/bin:$PATH
trap 'sealed dev down --dir "$work/ledger/run"; rm -rf "$work"' EXIT

# strand leaves a trade in doubt in an outbox, and prints its ID.
cat >"$work/strand.go" <<'GO'
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"tidewater.example/sealed/client"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func main() {
	author, to := must(client.Open("run/members/m6")), must(client.Open("run/members/m0")).Address()
	ctx, cancel := context.WithTimeout(context.Background(), 3*time.Second)
	defer cancel()
	_, err := must(author.Outbox("run/members/m6/outbox")).Submit(ctx, "stranded", to, must(os.ReadFile("stranded.body")))
	pending, _ := errors.AsType[*client.PendingError](err)
	fmt.Println(pending.ID)
}
GO
go build -C "$checkout" -trimpath -o "$work/bin/" ./cmd/sealed ./examples/controller
go build -C "$checkout" -trimpath -o "$work/bin/strand" "$work/strand.go"
mkdir -p "$work/ledger/trades"
cd "$work/ledger"
genesis=--genesis=run/genesis.json

# trade AUTHOR COUNTERPARTY BYTES saves random bytes, with the trade's position as its reference.
position=0
trade() {
	position=$((position + 1))
	head -c "$3" /dev/urandom >trades/$position.body
	sealed submit --profile "run/members/$1" --to "$2" --ref $position trades/$position.body >trades/$position.receipt
	echo "$position $1 $2" >>trades/list
}

enact() {
	sealed authority propose "$@" $genesis --roster run/roster.json --out proposal.json
	for key in key0 key2; do sealed authority sign $genesis --roster run/roster.json --key run/authority/$key proposal.json; done
	sealed authority apply $genesis --roster run/roster.json proposal.json
	rm proposal.json
}

admit() {
	sealed member card --profile "run/members/$1" --name "$1" >"$1.card"
	enact admit-member "$1.card"
	sleep 3 # until the gateways have read the roster
}

status() { sealed dev status --dir run --json | python3 -c "import json, sys; s = json.load(sys.stdin); print($1)"; }
dealer() { status "[p for p in s['processes'] if p['role'] == 'dealer' and p['seat'] == $1][0]['$2']"; }

sealed dev up --dir run --dealers 4 --nodes 8

# m5 has its own copy of the roster, so it must fetch and keep each later one.
cp run/roster.json run/members/m5
sed -i "s|../../roster.json|roster.json|" run/members/m5/profile.toml
trade m0 m1 1
trade m1 m2 2000
trade m3 m0 65536
sealed dev handover --dir run

# A newcomer trades, and is given a grant that is then revoked.
sealed member init --profile run/members/auditor $genesis --roster run/roster.json
sed -i "s|$PWD/run|../..|" run/members/auditor/profile.toml # so that the folder can move
admit auditor
trade auditor m0 300
grant=$(sealed member grant-key --profile run/members/auditor)
enact issue-grant --from 1 "$grant"
sealed settle --profile run/members/auditor >/dev/null
enact revoke-grant "$grant"

# m3 leaves, and m2 replaces its key.
enact remove-member m3
enact remove-member m2
sealed member replace-key --profile run/members/m2
admit m2
trade m2 m0 2000

# A dealer loses its data folder, which takes a refresh.
epoch=$(status "s['epoch']") round=$(status "s['round']") folder=$(dealer 0 dir)
kill -KILL "$(dealer 0 pid)"
trade m0 m2 9000
rm -r "$folder"
sealed dev start --dir run
until [ "$(status "s['epoch']")" -gt "$epoch" ]; do sleep 1; done
[ "$(status "s['round']")" = "$round" ]
trade m4 m5 2000

# Settlement stops here, short of the ledger's end.
sealed settle --profile run/members/settlement --out settlement.json
sealed settle --profile run/members/settlement --out settlement.csv --format csv
sealed dev handover --dir run
trade m5 m4 2000
sealed committee $genesis --out run/members/m7/checkpoint

# A dealer is away for the last trades, so the others keep spares for it.
kill -KILL "$(dealer 1 pid)"
trade m1 m0 20000
trade m0 m1 2000
controller -profile run/members/m4 -to m5 -wh 42000 -price 72500 -start 2027-06-01T12:00:00Z
sealed settle --profile run/members/settlement >settled.json

# A second dealer crashes, so that the next trade finds no quorum. The rest stop in good order.
kill -KILL "$(dealer 2 pid)"
head -c 500 /dev/urandom >stranded.body
strand >stranded.id
sealed dev down --dir run

rm -f run/processes/*/{log,pid}
tar --create --gzip --file "$out" --owner 0 --group 0 --numeric-owner --sort name -- *
