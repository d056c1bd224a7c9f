#!/usr/bin/env bash
# This made version-3.tar.gz, and says what is in it. Never make that file again: it stands for what users have stored.
#
#	make-version-3.sh CHECKOUT EARLIER OUT.tar.gz
#
# CHECKOUT is of commit d4cfc1f8, and EARLIER of e4252846. Every key in the archive was made for it, and guards nothing.
# make-version-3-caches.sh adds the two kinds of file that so small a ledger lacks.
set -euo pipefail
checkout=$(realpath "$1") earlier=$(realpath "$2") out=$(realpath "$3") work=$(mktemp -d)
[ "$(git -C "$checkout" rev-parse --short=8 HEAD)" = d4cfc1f8 ]
[ "$(git -C "$earlier" rev-parse --short=8 HEAD)" = e4252846 ]
PATH=$work/bin:$PATH
trap 'kill $(jobs -p) 2>/dev/null || true; sealed dev down --dir "$work/ledger/run"; rm -rf "$work"' EXIT

# The program outbox does what only the SDK can: outbox PROFILE FOLDER ACT REFERENCE [COUNTERPARTY'S_PROFILE BODY].
cat >"$work/outbox.go" <<'EOF'
package main

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"time"

	"tidewater.example/sealed/client"
)

func main() {
	profile, folder, act, reference := os.Args[1], os.Args[2], os.Args[3], os.Args[4]
	outbox := must(must(client.Open(profile)).Outbox(folder))
	switch act {
	case "forget":
		must(0, outbox.Forget(reference))
	default: // submit, or draft, which gives up soon
		to := client.NewKeys([32]byte{1}).Address()
		if os.Args[5] != "nobody" {
			to = must(client.Open(os.Args[5])).Address()
		}
		ctx, cancel := context.WithTimeout(context.Background(), map[string]time.Duration{"submit": time.Minute, "draft": 2 * time.Second}[act])
		defer cancel()
		receipt, err := outbox.Submit(ctx, reference, to, []byte(os.Args[6]))
		if (receipt != nil) != (act == "submit") {
			panic(fmt.Sprint(receipt, err))
		}
		must(0, json.NewEncoder(os.Stdout).Encode(receipt))
	}
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}
EOF
export CGO_ENABLED=0
go build -C "$checkout" -trimpath -o "$work/bin/" ./cmd/sealed ./cmd/sealed-agent ./examples/controller
go build -C "$checkout" -trimpath -o "$work/bin/outbox" "$work/outbox.go"
go build -C "$earlier" -trimpath -o "$work/bin/earlier-sealed" ./cmd/sealed
mkdir -p "$work"/ledger/{trades,deals,agent,cases}
cd "$work/ledger"
genesis=--genesis=run/genesis.json members=run/members

as() { sealed "${@:2}" --profile "$members/$1"; }
process() { sealed dev status --dir run --json | jq -r "first(.processes[] | select($1)).$2"; }
stop() { # SIGNAL NAME
	kill "-$1" "$(process ".name == \"$2\"" pid)"
	while [ "$(process ".name == \"$2\"" up)" = true ]; do sleep 0.1; done
}

# trade AUTHOR COUNTERPARTY BYTES saves random bytes, with the trade's position as its reference.
position=0
trade() {
	position=$((position + 1))
	head -c "$3" /dev/urandom >trades/$position.body
	as "$1" submit --to "$2" --ref $position trades/$position.body >trades/$position.receipt
	echo "$position $1 $2" >>trades/list
}

# deal NAME SELLER BUYER WH
deal() {
	as "$2" deal offer --to "$3" --sell --wh "$4" --price 72500 --start 2027-06-01T12:00:00Z --minutes 60 >"deals/$1.offer"
	as "$3" deal accept "deals/$1.offer" >"deals/$1.receipt"
}

enact() {
	sealed authority propose "$@" $genesis --roster run/roster.json --out proposal.json
	for key in key0 key2; do sealed authority sign $genesis --roster run/roster.json --key run/authority/$key proposal.json; done
	sealed authority apply $genesis --roster run/roster.json proposal.json
	rm proposal.json
}

# post KEY PATH CURL_ARGUMENT... calls the agent of m7.
post() {
	curl --silent --show-error --fail-with-body -H "Authorization: Bearer $(cat $members/m7/agent.token)" \
		${1:+-H "Idempotency-Key: $1"} "${@:3}" "http://127.0.0.1:7450/v1/$2"
}

sealed dev up --dir run --dealers 4 --nodes 8 --operators 4 --archive archive --volume-trades 2 --hot-volumes 1
sealed dev down --dir run
sed -i '1i segment_kib = 64' run/processes/n?/config.toml # so that what is dropped leaves the disk
sealed dev start --dir run

# A dealer loses its key, and its operator resets it. In version 3 an urgent renewal follows.
enact allow-version 3
locked=$(process '.role == "dealer"' name)
stop TERM "$locked"
rm "run/processes/$locked/key"
sealed dev start --dir run --timeout 10s "$locked" || true
until grep -q 'operator reset' "run/processes/$locked/log"; do sleep 0.5; done
epoch() { sealed status $genesis | sed -n 's/^round .* epoch //p'; }
before=$(epoch)
sealed operator reset --dir "run/operators/utility-$(process ".name == \"$locked\"" seat)" --config "run/processes/$locked/config.toml"
until [ "$(epoch || true)" -gt "$before" ] 2>/dev/null; do sleep 0.5; done

# A standby goes away, and is overdue after three rounds.
away=$(process '.role == "standby"' name)
stop TERM "$away"
for _ in 1 2 3; do sealed dev handover --dir run; done

trade m0 m1 1
trade m1 m2 2000
trade m2 m0 65536
trade m5 m2 9000
sealed dev handover --dir run

# m2 replaces its key, so its outbox has the slips of two.
as m2 member replace-key
as m2 member card --name m2 >m2.card
enact replace-key m2.card
sleep 3 # until the gateways have read the roster
trade m2 m0 2000
trade m4 m5 2000

# Settlement stops here, short of the ledger's end.
as settlement settle --out settlement.json
as settlement settle --out settlement.csv --format csv
for shard in 1 2; do as settlement settle --shard $shard/2:2 --out shard-$shard.json; done
sealed merge --out merged.json shard-1.json shard-2.json
trade m1 m4 300

# m1 loses its outbox, and recovers it. That finds references, a trade that binds nobody, and one with no reference.
outbox $members/m1 $members/m1/outbox submit void nobody void >cases/void.receipt
printf unmarked | as m1 submit --to m0 - >cases/unmarked.receipt
rm -r $members/m1/outbox
as m1 member recover

# m0 types a reference with the end of its line.
printf typed | as m0 submit --to m1 --ref $'typed\r' - >cases/typed.receipt

# m3 has a second outbox, and a copy of its profile runs the earlier build. Each outbox finds the other's trades.
printf own | as m3 submit --to m0 --ref own - >cases/own.receipt
outbox $members/m3 $members/m3/second submit adopted $members/m0 adopted >cases/adopted.receipt
as m3 member recover
outbox $members/m3 $members/m3/second submit sibling $members/m0 sibling >cases/sibling.receipt
cp -r $members/m3 $members/copy
rm -r $members/copy/{outbox,second,outboxes}
mkdir $members/copy/outbox
printf earlier | earlier-sealed submit --profile $members/copy --to m0 --ref earlier - >cases/earlier.receipt
rm -r $members/copy
printf later | as m3 submit --to m0 --ref later - >cases/later.receipt

# m6 frees a reference and uses it again, so its upgrade needs its owner's word.
printf first | as m6 submit --to m0 --ref reused - >cases/reused-first.receipt
outbox $members/m6 $members/m6/outbox forget reused
printf second | as m6 submit --to m0 --ref reused - >cases/reused.receipt

# One deal stands, one is cancelled and one is voided. There is also a sale that only one party signed.
deal standing m0 m1 42000
deal cancelled m0 m4 5000
as m0 deal cancel "$(jq -r .id deals/cancelled.receipt)" >deals/cancellation.offer
as m4 deal accept deals/cancellation.offer >deals/cancellation.receipt
deal voided m5 m1 700
as settlement deal void --reason 'stolen key' "$(jq -r .id deals/voided.receipt)" >deals/void.receipt
controller -profile $members/m4 -to m5 -wh 42000 -price 72500 -start 2027-06-01T12:00:00Z
as m0 prove "$(jq -r .id deals/standing.receipt)" >deals/standing.disclosure

# The agent saves a trade, signs an offer and accepts one.
sealed-agent --profile $members/m7 --listen 127.0.0.1:7450 &
agent=$!
until curl --silent --output /dev/null http://127.0.0.1:7450/openapi.json; do sleep 0.1; done
post saved 'trades?to=m0' --data-binary saved >agent/saved.receipt
echo '{"to": "m0", "side": "sell", "amount_wh": 900, "price_millionths_per_kwh": 60000, "start": "2027-06-02T12:00:00Z", "end": "2027-06-02T12:15:00Z"}' >agent/terms.json
post offered offers --json @agent/terms.json >agent/offered.offer
as m0 deal accept agent/offered.offer >/dev/null
as m3 deal offer --to m7 --sell --wh 80 --price 50000 --start 2027-06-03T12:00:00Z >agent/accepted.offer
post accepted deals --json @agent/accepted.offer >agent/accepted.receipt

# m4 crashes before it sees a receipt, so it keeps the draft of a trade that is saved.
stop TERM g0 && stop TERM g1
outbox $members/m4 $members/m4/outbox draft unseen $members/m0 unseen >/dev/null
cp -a $members/m4/outbox crashed
sealed dev start --dir run g0 g1
outbox $members/m4 $members/m4/outbox submit unseen $members/m0 unseen >cases/unseen.receipt
cp crashed/*.slip $members/m4/outbox
rm -r crashed

# After two more handovers the nodes drop all but the last volume. They keep those for the node that is away.
for _ in 1 2; do sealed dev handover --dir run; done
enact anchor
sealed anchor $genesis --out anchor.json
until [ "$(grep -l 'dropped' run/processes/n?/log | wc -l)" -ge 7 ]; do sleep 1; done
sleep 10

# The archives lose their columns, and those trades are written off. A new office and the recovery of m5 miss them, and then they return.
enact write-off "1-$(jq .position cases/unseen.receipt)"
restart() { sealed dev start --dir run $(jq -r ".processes[].name | select(. != \"$away\")" run/cluster.json) office; }
sealed dev down --dir run
tar --create --file "$work/away.tar" archive run/data/n?/kept
find archive run/data/n?/kept -name '*.seat-*' -prune -exec rm -r {} +
rm -r run/data/office/books.db* $members/m5/outbox
restart
as m5 member recover
as settlement statement --month 2027-06 --zone UTC --timeout 3m || true
sealed dev down --dir run
tar --extract --file "$work/away.tar"
restart
until as settlement statement --month 2027-06 --zone UTC >/dev/null; do sleep 5; done

# A dealer is away for the last deal, so the others keep spares for it.
[ "$(process ".name == \"$away\"" role)" = dealer ] || stop KILL "$(process '.role == "dealer" and .up' name)"
deal last m3 m4 1234
as settlement settle >settled.json
as settlement statement --month 2027-06 --zone UTC >statement.csv
as m0 inbox --json >inbox.json

# A second dealer crashes, so that the next trades find no quorum. The agent crashes too, and the rest stop in good order.
stop KILL "$(process '.role == "dealer" and .up' name)"
post queued 'trades?to=m1&wait=3' --data-binary queued >/dev/null
post '' 'trades?to=m1&wait=0' --data-binary keyless >/dev/null
kill -KILL $agent
sealed dev down --dir run
outbox $members/m4 $members/m4/outbox draft unsent $members/m0 unsent >/dev/null

sed -i "s|$PWD/archive|../../../archive|" run/processes/n?/config.toml # so that the folder can move
rm -f run/processes/*/{log,pid}
tar --create --gzip --file "$out" --owner 0 --group 0 --numeric-owner --sort name -- *
