#!/usr/bin/env bash
# This made version-2.tar.gz, and says what is in it. Never make that file again: it stands for what users have stored.
#
#	make-version-2.sh CHECKOUT OUT.tar.gz
#
# CHECKOUT is of commit e4252846. Every key in the archive was made for it, and guards nothing.
set -euo pipefail
checkout=$(realpath "$1") out=$(realpath "$2") work=$(mktemp -d)
[ "$(git -C "$checkout" rev-parse --short=8 HEAD)" = e4252846 ]
PATH=$work/bin:$PATH
trap 'kill $(jobs -p) 2>/dev/null || true; sealed dev down --dir "$work/ledger/run"; rm -rf "$work"' EXIT

CGO_ENABLED=0 go build -C "$checkout" -trimpath -o "$work/bin/" ./cmd/sealed ./cmd/sealed-agent ./examples/controller
mkdir -p "$work/ledger/trades" "$work/ledger/deals" "$work/ledger/agent"
cd "$work/ledger"
genesis=--genesis=run/genesis.json

as() { sealed "${@:2}" --profile "run/members/$1"; }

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
	curl --silent --show-error --fail-with-body -H "Authorization: Bearer $(cat run/members/m7/agent.token)" \
		${1:+-H "Idempotency-Key: $1"} "${@:3}" "http://127.0.0.1:7450/v1/$2"
}

kill_dealer() { kill -KILL "$(sealed dev status --dir run --json | jq ".processes[] | select(.role == \"dealer\" and .seat == $1).pid")"; }

sealed dev up --dir run --dealers 4 --nodes 8 --operators 4 --archive archive --volume-trades 2 --hot-volumes 1
trade m0 m1 1
trade m1 m2 2000
trade m2 m0 65536
trade m0 m2 9000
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

# m1 loses its outbox, and recovers the references from the ledger.
trade m1 m4 300
rm -r run/members/m1/outbox
as m1 member recover

# One deal stands, one is cancelled and one is voided. There is also a sale that only one party signed.
deal standing m0 m1 42000
deal cancelled m0 m4 5000
as m0 deal cancel "$(jq -r .id deals/cancelled.receipt)" >deals/cancellation.offer
as m4 deal accept deals/cancellation.offer >deals/cancellation.receipt
deal voided m5 m1 700
as settlement deal void --reason 'stolen key' "$(jq -r .id deals/voided.receipt)" >/dev/null
controller -profile run/members/m4 -to m5 -wh 42000 -price 72500 -start 2027-06-01T12:00:00Z
as m0 prove "$(jq -r .id deals/standing.receipt)" >deals/standing.disclosure

# The agent saves a trade, signs an offer and accepts one.
sealed-agent --profile run/members/m7 --listen 127.0.0.1:7450 &
agent=$!
until curl --silent --output /dev/null http://127.0.0.1:7450/openapi.json; do sleep 0.1; done
post saved 'trades?to=m0' --data-binary saved >agent/saved.receipt
echo '{"to": "m0", "side": "sell", "amount_wh": 900, "price_millionths_per_kwh": 60000, "start": "2027-06-02T12:00:00Z", "end": "2027-06-02T12:15:00Z"}' >agent/terms.json
post offered offers --json @agent/terms.json >agent/offered.offer
as m0 deal accept agent/offered.offer >/dev/null
as m3 deal offer --to m7 --sell --wh 80 --price 50000 --start 2027-06-03T12:00:00Z >agent/accepted.offer
post accepted deals --json @agent/accepted.offer >agent/accepted.receipt

# After two more handovers the nodes drop all but the last volume.
sealed dev handover --dir run
sealed dev handover --dir run
enact anchor
sealed anchor $genesis --out anchor.json
until [ "$(grep -l 'dropped' run/processes/n?/log | wc -l)" = 8 ]; do sleep 1; done
sleep 10

# A dealer is away for the last deal, so the others keep spares for it.
kill_dealer 1
deal last m3 m4 1234
as settlement settle >settled.json
as settlement statement --month 2027-06 --zone UTC >statement.csv
as m0 inbox --json >inbox.json

# A second dealer crashes, so that the next trades find no quorum. The agent crashes too, and the rest stop in good order.
kill_dealer 2
post queued 'trades?to=m1&wait=3' --data-binary queued >/dev/null
post '' 'trades?to=m1&wait=0' --data-binary keyless >/dev/null
kill -KILL $agent
sealed dev down --dir run

sed -i "s|$PWD/archive|../../../archive|" run/processes/n?/config.toml # so that the folder can move
rm -f run/processes/*/{log,pid}
tar --create --gzip --file "$out" --owner 0 --group 0 --numeric-owner --sort name -- *
