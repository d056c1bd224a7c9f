#!/usr/bin/env bash
# This made version-4.tar.gz, and says what is in it. Never make that file again: it stands for what users have stored.
#
#	make-version-4.sh CHECKOUT OUT.tar.gz
#
# CHECKOUT is of commit 1d8d69dc. Every key in the archive was made for it, and guards nothing.
set -euo pipefail
checkout=$(realpath "$1") out=$(realpath "$2") work=$(mktemp -d)
[ "$(git -C "$checkout" rev-parse --short=8 HEAD)" = 1d8d69dc ]
PATH=$work/bin:$PATH
trap 'kill $(jobs -p) 2>/dev/null || true; sealed dev down --dir "$work/ledger/run"; rm -rf "$work"' EXIT
CGO_ENABLED=0 go build -C "$checkout" -trimpath -o "$work/bin/" ./cmd/sealed ./cmd/sealed-agent
mkdir -p "$work"/ledger/{trades,deals,agent,cases,salvage}
cd "$work/ledger"
genesis=--genesis=run/genesis.json members=run/members

as() { sealed "${@:2}" --profile "$members/$1"; }
process() { sealed dev status --dir run --json | jq -r "first(.processes[] | select($1)).$2"; }
stop() { # SIGNAL NAME
	kill "-$1" "$(process ".name == \"$2\"" pid)"
	while [ "$(process ".name == \"$2\"" up)" = true ]; do sleep 0.1; done
}

# trade AUTHOR COUNTERPARTY BYTES saves random bytes, with the trade's position as its key.
position=0
trade() {
	position=$((position + 1))
	head -c "$3" /dev/urandom >trades/$position.body
	as "$1" submit --to "$2" --ref $position trades/$position.body >trades/$position.receipt
	echo "$position $1 $2" >>trades/list
}

# deal NAME SELLER BUYER WH HOUR accepts under a dated key.
deal() {
	sealed key >"deals/$1.key"
	as "$2" deal offer --to "$3" --sell --wh "$4" --price 72500 --start "2027-06-01T$5:00:00Z" --minutes 60 >"deals/$1.offer"
	as "$3" deal accept --ref "$(cat "deals/$1.key")" "deals/$1.offer" >"deals/$1.receipt"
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
		-H "Idempotency-Key: $1" "${@:3}" "http://127.0.0.1:7450/v1/$2"
}

sealed dev up --dir run --dealers 4 --nodes 8 --operators 4 --archive archive --volume-trades 2 --hot-volumes 1
sealed dev down --dir run
sed -i '1i segment_kib = 64' run/processes/n?/config.toml # so that what is dropped leaves the disk
sealed dev start --dir run

trade m0 m1 1
trade m1 m2 2000
trade m2 m0 65536
sealed dev handover --dir run
as m2 member replace-key
as m2 member card --name m2 >m2.card
enact replace-key m2.card
sleep 3 # until the gateways have read the roster
trade m2 m0 2000
trade m4 m5 9000

# Settlement and a watch stop here, short of the ledger's end.
as settlement settle --out settlement.json
as settlement settle --out settlement.csv --format csv
as m0 inbox --json --follow --cursor cases/cursor --until "$(date -u +%FT%T.%NZ)" >cases/heard.json
sealed dev handover --dir run

# One deal stands, and one each is cancelled, voided and adjusted. One order is withdrawn.
deal standing m0 m1 42000 12
deal cancelled m0 m4 5000 13
as m0 deal cancel "$(jq -r .id deals/cancelled.receipt)" >deals/cancellation.offer
as m4 deal accept deals/cancellation.offer >deals/cancellation.receipt
deal voided m5 m0 700 14
as settlement deal void --reason 'stolen key' "$(jq -r .id deals/voided.receipt)" >deals/void.receipt
deal adjusted m0 m5 8000 15
printf 'member,start,delivered_wh\nm0,2027-06-01 12:00,42000\nm0,2027-06-01 15:00,6000\n' >readings.csv
as settlement deal adjust --zone UTC --interval 1h readings.csv
as m0 prove "$(jq -r .id deals/standing.receipt)" >deals/standing.disclosure
as m1 withdraw --ref withdrawn >cases/withdrawn.receipt

# The agent saves a trade, and signs and accepts offers. Their deliveries are far ahead, so that they count for decades.
echo 'max_days_ahead = 13000' >$members/m7/limits.toml
sealed-agent --profile $members/m7 --listen 127.0.0.1:7450 &
agent=$!
until curl --silent --output /dev/null http://127.0.0.1:7450/openapi.json; do sleep 0.1; done
post saved 'trades?to=m0' --data-binary saved >agent/saved.receipt
echo '{"to": "m0", "side": "sell", "amount_wh": 9000, "price_millionths_per_kwh": 60000, "start": "2060-06-02T12:00:00Z", "end": "2060-06-02T12:15:00Z"}' >agent/terms.json
post offered offers --json @agent/terms.json >agent/offered.offer
as m0 deal accept agent/offered.offer >agent/offered.receipt
as m3 deal offer --to m7 --sell --wh 80 --price 50000 --start 2060-06-03T12:00:00Z >agent/accepted.offer
post accepted deals --json @agent/accepted.offer >agent/accepted.receipt
# This offer is never accepted, so only the agent's folder knows of it. It is noted there, and not yet counted.
as m7 deal offer --to m3 --sell --wh 9000 --price 50000 --start 2060-06-04T12:00:00Z --expires 2060-01-01T00:00:00Z >agent/noted.offer

# After two more handovers the nodes drop all but the last volume.
for _ in 1 2; do sealed dev handover --dir run; done
sealed deposit $genesis --out deposit
enact anchor
sealed anchor $genesis --out anchor.json
until [ "$(grep -l 'dropped' run/processes/n?/log | wc -l)" -ge 8 ]; do sleep 1; done
sleep 10

# A dealer is away for the last deal, so the others keep spares for it.
stop KILL "$(process '.role == "dealer" and .up' name)"
deal last m3 m4 1234 16
as settlement settle >settled.json
as settlement statement --month 2027-06 --zone UTC >statement.csv
as settlement statement --month 2027-06 --zone UTC --items >items.csv
as m0 inbox --json >inbox.json

# A second dealer crashes, so that the next orders find no quorum. The agent crashes too, and the rest stop in good order.
stop KILL "$(process '.role == "dealer" and .up' name)"
stop TERM g0 && stop TERM g1
post queued 'trades?to=m1&wait=1' --data-binary queued >/dev/null
kill -KILL $agent
sealed dev down --dir run
printf unsent | as m4 submit --to m0 --ref unsent --timeout 2s - || true

# The ledger is also salvaged, as if it were lost.
for operator in 0 1; do
	sealed operator open-deposit --dir run/operators/utility-$operator $genesis --deposit deposit --out salvage/$operator.part
done
sealed salvage $genesis --roster run/roster.json --deposit deposit --part salvage/0.part --part salvage/1.part \
	--audit-key run/authority/audit.key --receipt deals/last.receipt --books salvage/books.db run/data/n? archive/*

sed -i "s|$PWD/archive|../../../archive|" run/processes/n?/config.toml # so that the folder can move
rm -f run/processes/*/{log,pid}
tar --create --gzip --file "$out" --owner 0 --group 0 --numeric-owner --sort name -- *
