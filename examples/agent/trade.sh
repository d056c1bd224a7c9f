#!/bin/sh
# Saves and reads a trade, and then makes a deal and proves it, with curl and jq.
# Usage: trade.sh SELLER_URL SELLER_PROFILE BUYER_NAME BUYER_URL BUYER_PROFILE
# Each request that signs or saves has a dated key, so a second run makes no second trade.
set -eu
seller_url=$1 seller_profile=$2 buyer_name=$3 buyer_url=$4 buyer_profile=$5
work=$(mktemp -d)
trap 'rm -r "$work"' EXIT

# A key is dated by when its order is made. That time is stored before the first attempt, so that every retry has the same key.
made_file=$seller_profile/example-trade.made
[ -s "$made_file" ] || { date -u +%Y-%m-%dT%H:%M:%SZ >"$made_file" && sync "$made_file" "$seller_profile"; }
key="Idempotency-Key: at:$(cat "$made_file")"

# The token goes by a pipe, because other users can see a command's arguments.
call() {
	profile=$1 url=$2$3
	shift 3
	status=$(printf 'Authorization: Bearer %s' "$(cat "$profile/agent.token")" | curl -sS --noproxy '*' -H @- -o "$work/answer" -w '%{http_code}' "$@" "$url")
	if [ "$status" != 200 ]; then # 202 means queued, and not yet saved
		echo "$status $(cat "$work/answer")" >&2
		return 1
	fi
	cat "$work/answer"
}
seller() { call "$seller_profile" "$seller_url" "$@"; }
buyer() { call "$buyer_profile" "$buyer_url" "$@"; }

seller "/v1/trades?to=$buyer_name&wait=120" -H "$key/order-17" --data-binary '10 kWh at 6.90' >"$work/receipt"
buyer "/v1/trades/$(jq -r .id "$work/receipt")"
echo

# Delivery is in the next full hour. It goes by the key's time too, so that a retry has the same terms.
jq -n --arg to "$buyer_name" --arg made "$(cat "$made_file")" '(($made | fromdate / 3600 | floor) + 1) as $hour
	| {to: $to, side: "sell", amount_wh: 4200, price_millionths_per_kwh: 72500, start: ($hour * 3600 | todate), "end": ($hour * 3600 + 900 | todate)}' >"$work/terms"
seller /v1/offers -H "$key/auction-9" --data-binary "@$work/terms" >"$work/offer"
buyer '/v1/deals?wait=120' -H "$key/auction-9" --data-binary "@$work/offer" >"$work/receipt"

seller "/v1/trades/$(jq -r .id "$work/receipt")/disclosure" >"$work/disclosure"
buyer /v1/verify --data-binary "@$work/disclosure" >"$work/proven"
jq -r '.deal | "\(.seller) sold \(.buyer) \(.amount_wh) Wh"' "$work/proven"
