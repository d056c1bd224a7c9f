# The procedures of docs/runbook.md, on the ledger that docs/operators.md has just
# started, while a member keeps saving trades. TestRunbook runs this.

declare -A pid
set -- $(jobs -p)
for name in {north,east,south,west}-{1,2} gate-1; do pid[$name]=$1; shift; done

home() { echo ${1%-*}/$1; }
start() { sealed node --config $(home $1)/config.toml 2> $(home $1)/log & pid[$1]=$!; }
stop() { kill ${pid[$1]}; wait ${pid[$1]}; }
status() { sealed status --genesis public/genesis.json "$@"; }
nodes() { status | awk -v role="$1," '$6 == role { print $1 }'; }
await() { until "$@"; do sleep 0.2; done; }
says() { [[ $(status "${@:2}") =~ $1 ]]; }
ready() { await says "$1 [^"$'\n'"]*, ready"; }
logged() { await grep -q "$2" $(home $1)/log; }

head -c 30000 /dev/urandom > school/load
(
  set +x
  for ((n = 1; ; n++)); do
    await sealed submit --profile school --to bakery --ref $n school/load > /dev/null
    [ ! -e enough ] || break
  done
  echo $n > saved
) &
load=$!
dealers=($(nodes dealer))
victim=${dealers[0]}

: Lost disk
stop $victim
rm -r $(home $victim)/data
await says 'dealer, silent'
start $victim
ready $victim

: What to back up, and Locked out, after the loss of the whole machine
tar -cf backup.tar $(home $victim)/config.toml
stop $victim
rm -r $(home $victim)
tar -xf backup.tar
start $victim
logged $victim 'locked out.*sealed operator reset'
sealed operator reset --dir ${victim%-*} --config $(home $victim)/config.toml
logged $victim 'the ledger lists this node.s key again'
ready $victim

: A damaged disk
stop $victim
printf damage | dd of=$(home $victim)/data/history/log/00000001.seg bs=1 seek=100 conv=notrunc
start $victim
logged $victim 'the disk has damaged records'
ready $victim

: Full disk, for which a limit on the size of files stands in
stop $victim
if (ulimit -f 200; exec sealed node --config $(home $victim)/config.toml 2> full.log); then exit 1; fi
tail -n 1 full.log | grep 'file too large'
mv $(home $victim)/data larger
sed -i.old "s|^dir = .*|dir = '$PWD/larger'|" $(home $victim)/config.toml
start $victim
ready $victim

: Lost site
stop ${dealers[0]}
stop ${dealers[1]}
await says 'not ready.*2 of 4 within reach' --gateway gate-1
sealed read --profile bakery $id | cmp school/trade.txt
for name in ${dealers[@]:0:2}; do start $name; done
await says 'gateway, ready'

: The wrong genesis, as from a rehearsal with the same keys
sed 's/"tidewater"/"elsewhere"/' public/terms.json > other-terms.json
for op in north east south west coop; do
  mkdir rehearsal-$op
  cp $op/{operator.key,descriptor.json} rehearsal-$op
  sealed operator reveal --dir rehearsal-$op --terms other-terms.json > rehearsal-$op/reveal
done
sealed genesis draw --terms other-terms.json --out other.json rehearsal-*/reveal
sed "s|^genesis = .*|genesis = '$PWD/other.json'|; s|^dir = .*|dir = 'astray'|" $(home $victim)/config.toml > $(home $victim)/wrong.toml
stop $victim
if sealed node --config $(home $victim)/wrong.toml 2> wrong.log; then exit 1; fi
tail -n 1 wrong.log | grep 'key.secrets.*: it belongs to another node or ledger'
mkdir kept
mv $(home $victim)/key.{mark,secrets-*} kept # a node that has never run has none
sealed node --config $(home $victim)/wrong.toml 2> $(home $victim)/log & pid[$victim]=$!
logged $victim 'genesis: a dealer keeps another ledger'
stop $victim
mv kept/* $(home $victim)
start $victim
ready $victim

: Upgrade
for name in $(nodes standby) ${dealers[@]}; do
  stop $name
  start $name
  ready $name
done
stop gate-1
sealed gateway --config coop/gate-1/config.toml 2> coop/gate-1/log &

: Each trade was saved once, and can be read
touch enough
wait $load
test $(sealed settle --profile office | wc -l) = $(($(cat saved) + 1))
sealed audit --genesis public/genesis.json --node 127.0.0.1:7401
