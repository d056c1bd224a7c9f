# TestDrill runs this once the operators' guide has founded a ledger that follows the one in run/.
id() { sed 's/.*"id":"\([0-9a-f]*\)".*/\1/' "$@"; }
refused() { if "${@:2}" > out 2> said; then return 1; fi; cat out >> said; grep -- "$1" said; }

# The new ledger takes the old roster, and no other.
ledger="--genesis public/genesis.json --roster coop/roster.json"
sealed genesis check --genesis public/genesis.json > checked
grep '^follows' checked
until sealed authority propose admit-old-members $ledger --out coop/members.json run/roster.json; do sleep 1; done
sed 's/"m3"/"mallory"/' run/roster.json > other-roster.json
until refused 'not the roster that genesis names' sealed authority propose admit-old-members $ledger --out other.json other-roster.json; do test ! -e other.json; sleep 1; done
sealed authority sign $ledger --key ann/key coop/members.json
sealed authority sign $ledger --key ben/key coop/members.json
sealed authority apply $ledger coop/members.json

# Each member gets two new files, and keeps its key and its outbox. Every profile here names the same two.
cp public/genesis.json coop/roster.json run/
until sealed status --genesis public/genesis.json 2>&1 | grep 'gateway, ready'; do sleep 1; done

# This copy of a profile has two orders and an acceptance queued, and never heard that the old ledger saved them. None is saved again.
sealed outbox list --profile run/members/forgetful > waiting
test $(wc -l < waiting) = 3
refused lost_key sealed outbox flush --profile run/members/forgetful --timeout 5m
test $(grep -c lost_key said) = 3
refused lost_key sealed submit --profile run/members/forgetful --to m1 --ref order-17 queued

# The error names the old trade, by which the office finds it.
refused "$(id queued.receipt)" sealed submit --profile run/members/forgetful --to m1 --ref "$(cat queued.key)" queued
grep -q "$(id queued.receipt)" salvaged.json

# Nor is an offer made again under its old key, or an old offer accepted.
refused lost_key sealed deal offer --profile run/members/m0 --ref "$(cat queued.key)" --to m1 --sell --wh 4000 --price 100000 --start $start
fast=at:$(date -u -d '10 minutes' +%FT%TZ)/offer # as a fast clock may have dated it on the old ledger
refused lost_key sealed deal offer --profile run/members/m0 --ref $fast --to m1 --sell --wh 4000 --price 100000 --start $start
refused foreign_offer sealed deal accept --profile run/members/m1 offer

# New orders work at once, with the old keys.
sealed submit --profile run/members/forgetful --to m1 --timeout 5m queued > new.receipt
sealed read --profile run/members/m1 --timeout 5m "$(id new.receipt)" | cmp - queued
sealed deal offer --profile run/members/m0 --ref "$(sealed key --profile run/members/m0)" --to m1 --sell --wh 8000 --price 100000 --start $start --timeout 5m > offer
sealed deal accept --profile run/members/m1 --timeout 5m offer > /dev/null
sealed settle --profile run/members/settlement --timeout 5m > new.json
test $(wc -l < new.json) = 2

printf 'profile = "run/members/settlement"\ndatabase = "new.db"\nlisten = "127.0.0.1:7425"\n' > office-config.toml
printf 'address = "127.0.0.1:7425"\n' > run/members/settlement/office.toml
sealed office --config office-config.toml 2> office.log &
until grep -qs starting office.log; do sleep 0.2; done
sealed statement --profile run/members/settlement --timeout 5m --month $month --zone UTC > new.csv
