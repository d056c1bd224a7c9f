package secrecy

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"runtime"
	"strings"

	"golang.org/x/sync/errgroup"

	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/group"
	"tidewater.example/sealed/internal/crypto/share"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/lab/check"
	"tidewater.example/sealed/internal/lab/tap"
	"tidewater.example/sealed/internal/storage/disk"
	"tidewater.example/sealed/internal/storage/keyring"
)

const (
	maxTexts   = 100_000 // trades whose text is searched for
	maxSecrets = 250     // trades whose every secret is, from the deliveries and again from the splits
	diskBudget = 2 << 30 // bytes of all nodes' files; each is searched up to its share
)

// memberName matches the lab's names in a log. They are too short to be searched
// for among random bytes.
var memberName = regexp.MustCompile(`[ "=](m\d+|settlement)[ ":,]`)

// A find is a thing that must not be found.
type find struct {
	what   string
	member bool           // a gateway may know it
	owner  *check.Suspect // may have it in the files that its uses allow
	// A late winner votes with a node key, which then has both uses.
	inSeat, asNodeKey use
}

// A use is a reason for a node to keep a secret in one of its files.
type use int

const (
	never use = iota
	ended     // the epoch has closed, or the ledger has replaced the key
	lasting
)

// useIn returns the use that could allow f in a place of its owner's, and what it is to keep
// f there once that has ended.
func (f *find) useIn(place string) (u use, violation string) {
	_, inKeyring := keyring.EpochOf(place)
	switch {
	case inKeyring && f.inSeat != never:
		return f.inSeat, unerased
	case strings.TrimSuffix(place, disk.DraftSuffix) == keyFilePlace && f.asNodeKey != never:
		return f.asNodeKey, keyKept
	}
	return never, ""
}

// keyFilePlace names a node's key file in a violation. The files beside it are named alike.
const (
	besideKey    = "key folder's file "
	keyFilePlace = besideKey + "key"
)

// search goes through every node's disk, and every process's traffic, log and metrics.
func (r *Run) search(truth *loot) error {
	n := newNeedles[*find]()
	r.addMembers(n)
	r.addDealers(n)
	if truth.vault != nil {
		r.addTrades(n, truth.vault)
	}
	r.Checked("secrets_searched_for", len(n.labels)/3)

	var suspects errgroup.Group
	suspects.SetLimit(runtime.GOMAXPROCS(0))
	for _, s := range r.Suspects {
		suspects.Go(func() error { return r.searchOne(n, s) })
	}
	return suspects.Wait()
}

func (r *Run) addMembers(n *needles[*find]) {
	key, text := &find{what: "a member's key", member: true}, &find{what: "a trade's text"}
	for _, keys := range r.Members {
		address := keys.Address()
		n.add(address.Sign[:], key)
		n.add(address.Read[:], key)
	}
	trades := r.History.Trades
	for i := 0; i < len(trades); i += 1 + len(trades)/maxTexts {
		n.add(r.History.Excerpt(&trades[i], needleSize), text)
	}
}

func addScalars(n *needles[*find], f *find, scalars ...group.Scalar) {
	for i := range scalars {
		b := scalars[i].Bytes()
		n.add(b[:], f)
	}
}

func (r *Run) addDealers(n *needles[*find]) {
	replaced := r.replacedKeys()
	for _, s := range r.Suspects {
		for seed, f := range r.secretsOf(s, replaced) {
			n.add(seed[:], f)
			if f.asNodeKey != never && f.inSeat != never && mustErase(s) {
				r.Checked("late_winners_keys_searched_for", 1)
			}
			if f.asNodeKey == ended && mustErase(s) {
				r.Checked("replaced_node_keys_searched_for", 1)
			}
		}
	}
}

// secretsOf returns every secret that a node was seen to have, with its uses.
func (r *Run) secretsOf(s *check.Suspect, replaced map[sign.PublicKey]bool) map[[32]byte]*find {
	finds := make(map[[32]byte]*find)
	of := func(secret [32]byte) *find {
		if finds[secret] == nil {
			finds[secret] = &find{what: "a secret of " + s.Name, owner: s}
		}
		return finds[secret]
	}
	unless := func(over bool) use {
		if over {
			return ended
		}
		return lasting
	}
	for _, life := range s.Lives {
		for _, seed := range life.NodeKeys {
			of(seed).asNodeKey = unless(replaced[sign.KeyFromSeed(seed).Public()])
		}
		for _, k := range life.Secrets {
			secrets := [][32]byte{k.Signing, k.Storage, k.Delivery.Bytes(), k.Resharing.Bytes()}
			if k.Shares != nil {
				secrets = append(secrets, k.Shares.Vault.Bytes(), k.Shares.Draw.Bytes())
			}
			for _, secret := range secrets {
				of(secret).inSeat = max(of(secret).inSeat, unless(r.retired(k)))
			}
		}
	}
	return finds
}

// addTrades adds what would open a trade, or be one more share of it than the
// traitors have. None of it may lie in the clear even at the dealer that it is for.
func (r *Run) addTrades(n *needles[*find], x *group.Scalar) {
	addScalars(n, &find{what: "the vault key"}, *x)
	for _, secret := range r.AuditKeys {
		addScalars(n, &find{what: "an audit key"}, secret.Scalar())
	}
	key, keyShare, vaultShare := &find{what: "a trade's key"}, &find{what: "a key share"}, &find{what: "a trade's vault share"}
	text := &find{what: "a trade's text"}
	var points []group.Point
	add := func(epoch uint64, c *share.Commitment, ciphertext []byte) {
		shared := times(x, c.R)
		if epoch == 0 || epoch >= uint64(len(r.Order.Committees)) {
			return // a split that was overheard can name any epoch
		}
		opened := r.open(epoch, share.Attempt{Commitment: c, Ciphertext: ciphertext, Shared: shared})
		if opened.Err != nil {
			return
		}
		trade, secret := opened.Trade, *opened.Secret
		n.add(shared[:], key)
		addScalars(n, key, secret, trade.Secret)
		if trade.Form == share.KeyedForm {
			n.add(trade.Order[:], key)
		}
		for at := 0; at < len(trade.Body); at += 64 { // within any piece, had it been left plain
			n.add(trade.Body[at:], text)
		}
		keyShares, _ := share.Redo(r.Order.Scope(epoch), c, trade, ciphertext)
		addScalars(n, keyShare, keyShares...)
		R, _ := c.R.Decode()
		points = append(points, R)
	}
	for _, t := range r.targets[:min(maxSecrets, len(r.targets))] {
		add(t.sightings[0].Manifest.Epoch, &t.commitment, t.ciphertext)
	}
	r.messages(tap.Submit, func(m *tap.Message) {
		var s share.Split
		if len(points) < 2*maxSecrets && wire.Unmarshal(m.Request, &s) == nil && r.honest[s.Commitment.ID()] != nil {
			add(s.Epoch, &s.Commitment, s.Ciphertext)
		}
	})
	partials := make([]group.Encoded, len(points))
	for epoch := range uint64(len(r.Order.Committees)) {
		for _, dealer := range r.dealers(epoch) {
			group.MulEach(&dealer.Shares.Vault, points, partials)
			for i := range partials {
				n.add(partials[i][:], vaultShare)
			}
		}
	}
}

func (r *Run) searchOne(n *needles[*find], s *check.Suspect) error {
	scan := func(place, counter string, data []byte) {
		r.Checked(counter, len(data))
		n.find(data, func(f *find) {
			switch u, violation := f.useIn(place); {
			case f.member && s.Data == "" && (place == "log" || place == tap.Submit):
			case f.member:
				r.Add(named, "%s, in the %s of %s", f.what, place, s.Name)
			case f.owner != s || u == never:
				r.Add(exposed, "%s, in the %s of %s", f.what, place, s.Name)
			case u == ended && mustErase(s):
				r.Add(violation, "one is in the %s of %s", place, s.Name)
			}
		})
	}
	for _, life := range s.Lives {
		for _, m := range life.Messages {
			scan(m.Method, "traffic_bytes_searched", m.Request)
			scan(m.Method, "traffic_bytes_searched", m.Reply)
		}
	}
	log, err := os.ReadFile(s.Log)
	if err != nil {
		return err
	}
	log = append(log, s.Metrics...)
	scan("log", "log_bytes_searched", log)
	if s.Data == "" {
		return nil
	}
	if name := memberName.Find(log); name != nil {
		r.Add(named, "%s is in the log of %s", name, s.Name)
	}
	limit := diskBudget / int64(len(r.Suspects))
	return errors.Join(
		eachFile(s.Data, limit, func(name string, data []byte) { scan(name, "disk_bytes_searched", data) }),
		eachFile(filepath.Dir(s.KeyFile), limit, func(name string, data []byte) { scan(besideKey+name, "disk_bytes_searched", data) }),
	)
}

// eachFile calls visit with the start of every file in or below dir.
func eachFile(dir string, limit int64, visit func(name string, data []byte)) error {
	return fs.WalkDir(os.DirFS(dir), ".", func(name string, d fs.DirEntry, err error) error {
		var data []byte
		if err == nil && !d.IsDir() {
			data, err = head(filepath.Join(dir, name), limit)
			visit(name, data)
		}
		if errors.Is(err, fs.ErrNotExist) { // the node is running
			return nil
		}
		return err
	})
}

func head(path string, limit int64) ([]byte, error) {
	f, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	return io.ReadAll(io.LimitReader(f, limit))
}
