package planted

// An edit replaces text that occurs exactly once in a file.
type edit struct{ file, old, new string }

type bug struct {
	name  string
	edits []edit
	want  []string // each begins a violation
}

var bugs = []bug{
	{"ack before key shares are synced", []edit{
		{"internal/storage/store/keyshares.go", "return k.log.Sync()", "return nil"},
	}, []string{"P2: an ack is not backed"}},

	{"one ack short of a quorum", []edit{
		{"internal/protocol/batch/certificate.go", "len(t.Acks) < n.Quorum()", "len(t.Acks) < n.Quorum()-1"},
		{"internal/protocol/batch/certificate.go", "len(t.Acks) - n.Quorum()", "len(t.Acks) - n.Quorum() + 1"},
		{"internal/protocol/batch/tally.go", "t.acked.Len() >= t.scope.Size.Quorum()", "t.acked.Len() >= t.scope.Size.Quorum()-1"},
		{"internal/protocol/batch/tally.go", "t.refusers[i]).Len() >= t.scope.Size.Quorum()", "t.refusers[i]).Len() >= t.scope.Size.Quorum()-1"},
	}, []string{"P2: a saved trade has too few acks"}},

	{"one signer short of a quorum", []edit{
		{"internal/protocol/seal/seal.go", "s.Seats.Len() < n.Quorum()", "s.Seats.Len() < n.Quorum()-1"},
		{"internal/node/vote.go", "b.Seal = d.Seal", `b.Seal = d.Seal
			for seat := range b.Seal.Seats.Each() {
				if b.Seal.Seats.Len() >= t.scope.Size.Quorum() {
					b.Seal.Seats.Remove(seat)
					b.Seal.Signatures = b.Seal.Signatures[1:]
				}
			}`},
	}, []string{"P1: a block has too few signers"}},

	{"shares are not checked", []edit{
		{"internal/protocol/batch/delivery.go", "bindings[i] != m.At(i).Binding ||", "len(bindings) == 0 ||"},
	}, []string{"P9: an invalid share is stored", "P9: an honest dealer accepted"}},

	{"old secrets are not erased", []edit{
		{"internal/protocol/handover/participant.go", "k.Epoch < s.sitting.Epoch", "false"},
		{"internal/node/custody/custody.go", "k.ring.Retire(first)", "nil"},
		{"internal/node/custody/memory.go", "k.participant.Forget(host.Sitting())", ""},
		{"internal/node/custody/sentry.go", "asking.askOne(dealers)", ""},
		{"internal/node/erase_first.go", "c.sentry.Erase(sitting)", "nil"},
	}, []string{"P12: a retired epoch's secrets are still there", "P12: a retired epoch's secrets outlived"}},

	{"old secrets are erased late", []edit{
		{"internal/protocol/handover/participant.go", "k.Epoch < s.sitting.Epoch", "k.Epoch < s.sitting.Epoch && p.late.elapsedMs(in.NowMs) >= 20_000"},
		{"internal/protocol/handover/participant.go", "courier courier\n", "courier courier\nlate timer\n"},
		{"internal/node/custody/custody.go", "k.ring.Retire(first)", "nil"},
		{"internal/node/custody/memory.go", "k.participant.Forget(host.Sitting())", ""},
		{"internal/node/custody/sentry.go", "asking.askOne(dealers)", ""},
		{"internal/node/erase_first.go", "c.sentry.Erase(sitting)", "nil"},
	}, []string{"P12: a retired epoch's secrets outlived"}},

	{"old key shares are not removed", []edit{
		{"internal/storage/store/keyshares.go", "ok && err == nil && !keep(epoch)", "ok && err == nil && !keep(epoch) && false"},
		{"internal/storage/store/keyshares.go", "k.fs.RemoveAll(k.dir), ", ""},
	}, []string{"P12: a retired epoch's secrets outlived"}},

	{"founding keys are kept", []edit{
		{"internal/node/custody/files.go", "disk.Shred(k.KeyFS, k.FoundingKey)", `disk.Shred(k.KeyFS, "")`},
	}, []string{"P12: a retired epoch's secrets outlived"}},

	{"a replaced node key stays in the key file", []edit{
		{"internal/protocol/ratchet/file.go", "return Current, true", "return Current, false"},
	}, []string{"P29: a node key that was replaced is still there"}},

	{"a restart locks a node out", []edit{
		{"internal/protocol/ratchet/file.go", "f.Note.Code(c)", ""},
	}, []string{"P29: an honest node is locked out", "P29: a node raised the alarm with no cause"}},

	{"duplicates are not looked for", []edit{
		{"internal/protocol/ledger/compose.go", "!accepted.Has(i) || saved[i]", "!accepted.Has(i)"},
		{"internal/protocol/ledger/compose.go", "if placed.add(i) {", "if placed.add(i) || true {"},
	}, []string{"P5: a trade has two positions"}},

	{"a trade is called saved before it is ordered", []edit{
		{"client/save.go", "func (m *Member) Save(ctx context.Context, d *Draft) (*Receipt, error) {", `func (m *Member) Save(ctx context.Context, d *Draft) (*Receipt, error) {
				if id := d.ID(); id[len(id)-1]%16 == 0 {
					time.AfterFunc(time.Second, func() { m.saveLater(ctx, d) })
					return &Receipt{ID: id, Position: 1}, nil
				}
				return m.saveLater(ctx, d)
			}

			func (m *Member) saveLater(ctx context.Context, d *Draft) (*Receipt, error) {`},
	}, []string{"P4: the order contradicts real time"}},

	{"a node serves another log", []edit{
		{"internal/node/serve.go", "room -= weight(b)", `room -= weight(b)
			if v.seat == 0 && v.names[from.Key] == "" && !r.Manifests {
				reply.Blocks[len(reply.Blocks)-1].Header.TimeMs++
			}`},
	}, []string{"P4: the nodes' logs differ"}},

	{"a gateway denies what it has forgotten, and is believed", []edit{
		{"internal/gateway/relay.go", "// A trade that is saved is nearly always", `if e != nil {
				return nil, code.UnknownID.Errorf("forgotten")
			}
			//`},
		{"client/save.go", "anyGateway(ctx, m, listing, func(", "anyGateway(ctx, m, failover.Policy{Duty: failover.Listing, Refusal: code.UnknownID}, func("},
	}, []string{"P6: unknown_id followed a receipt"}},

	{"a handover loses the old trades", []edit{
		{"internal/protocol/read/respond.go", "h.Vault != nil", "h.Vault != nil && q.Epoch == h.Epoch()"},
	}, []string{"P3: a saved trade cannot be rebuilt"}},

	{"a reader gets the wrong body", []edit{
		{"client/read.go", "r.Trade.To, r.Trade.Body", "r.Trade.To, r.Trade.Body[1:]"},
	}, []string{"P7: a read gave the wrong trade", "P7: settlement gave the wrong trade"}},

	{"a trade's polynomial is a degree short", []edit{
		{"internal/crypto/share/deal.go", "d.F.AtSeats(d.KeyShares)", "d.F[len(d.F)-1] = group.Scalar{}; d.F.AtSeats(d.KeyShares)"},
		{"internal/crypto/share/deal.go", "d.F.AtSeats(keyShares)", "d.F[len(d.F)-1] = group.Scalar{}; d.F.AtSeats(keyShares)"}, // readers must agree
	}, []string{"P10: too few dealers opened a trade"}},

	{"a re-sharing is a degree short", []edit{
		{"internal/protocol/handover/reshare.go", "f.AtSeats(values)", "f[len(f)-1] = group.Scalar{}; f.AtSeats(values)"},
	}, []string{"P10: too few dealers opened a trade"}},

	{"key shares travel unsealed", []edit{
		{"internal/crypto/share/split.go", "return pads", "clear(pads); return pads"},
	}, []string{"P10: a secret lies in the open: a key share"}},

	{"a dealer logs a key share", []edit{
		{"internal/node/deliver.go", "defer clear(keyShares)", `defer clear(keyShares); dl.Log.Info("opened", "first", keyShares[0])`},
	}, []string{"P10: a secret lies in the open: a key share, in the log"}},

	{"a party always reads with one key", []edit{
		{"internal/crypto/share/commitment.go", "shared[:], m.R[:], id[:])", "shared[:], id[:0])"},
		{"internal/crypto/share/draft.go", "p := m.partyKey(party, shared)", "shared = [...]group.Encoded{keys.Address().Read, to.Read}[party]; p := m.partyKey(party, shared)"},
		{"internal/crypto/share/keys.go", "return m.partyKey(party, shared),", "return m.partyKey(party, k.Address().Read),"},
		{"internal/crypto/share/open.go", "partyKey(c.party, shared[i])", "partyKey(c.party, keys[i])"},
	}, []string{"P11: two trades of one member can be linked"}},

	{"a query carries its member's key", []edit{
		{"internal/protocol/read/query.go", "type Query struct {", "type Query struct {\nMember [16]byte"},
		{"internal/protocol/read/query.go", "q.Ephemeral.Code(c)", "q.Ephemeral.Code(c); c.Fixed(q.Member[:])"},
		{"client/read.go", "request := &api.ReadRequest{Query: wire.Marshal(q),", `key := r.member.Address().Sign
			copy(q.Member[:], key[:])
			request := &api.ReadRequest{Query: wire.Marshal(q),`},
	}, []string{"P11: a node saw who a member is"}},
}

// unsyncedColumn needs a trial in which ordering has stopped when the power fails. Each block syncs
// the columns before it, so in the usual trial the bug shows only if the power fails between two.
var unsyncedColumn = bug{"ack before the column is synced", []edit{
	{"internal/node/deliver.go", "synced <- dl.syncBatch(id)", "synced <- nil"},
	{"internal/node/deliver.go", "err := dl.syncBatch(id);", "err := error(nil);"},
}, []string{"P2: an ack is not backed"}}

// longGrace needs a trial of its own, since the usual one's loss of power ends every grace.
var longGrace = bug{"the grace is too long", []edit{
	{"internal/node/grace.go", "grace = 10 * time.Second", "grace = 20 * time.Second"},
}, []string{"P12: a retired epoch's secrets outlived"}}

// So do keys that stay on the disk for a part of the grace.
var keysInGrace = bug{"old secrets outlast the closing block", []edit{
	{"internal/protocol/handover/participant.go", "k.Epoch < s.sitting.Epoch", "k.Epoch < s.sitting.Epoch && p.late.elapsedMs(in.NowMs) >= 8_000"},
	{"internal/protocol/handover/participant.go", "courier courier\n", "courier courier\nlate timer\n"},
	{"internal/node/custody/custody.go", "k.ring.Retire(first)", "nil"},
	{"internal/node/custody/memory.go", "k.participant.Forget(host.Sitting())", ""},
	{"internal/node/custody/sentry.go", "asking.askOne(dealers)", ""},
}, []string{"P12: a retired epoch's secrets outlived"}}

// idleStandbys shows best in that trial too, where no refresh comes to ask for more offers.
var idleStandbys = bug{"a node rekeys only when it offers", []edit{
	{"internal/protocol/handover/nodekey.go", "e.Draws < s.drawsEnded()", "false"},
}, []string{"P29: an honest node is overdue"}}

// noRatchet needs a thief. Each rekey names the same key again, so a copy is good for ever.
var noRatchet = bug{"the ratchet is taken out", []edit{
	{"internal/protocol/ratchet/file.go", "Note: note, Key: newKey(rand)}", "Note: note, Key: new(*f.Key)}"},
}, []string{"P29: the ledger took a rekey from an old copy", "P29: a moving attacker opened the vault"}}

// earlyErasure needs one with no handover, after which the secrets would be rightly gone.
var earlyErasure = bug{"a sitting dealer's secrets are erased", []edit{
	{"internal/node/custody/custody.go", "k.ring.Retire(first)", "k.ring.Retire(first + 1)"},
}, []string{"P2: an ack is not backed"}}

// Writers and readers agree on this wrap, so every trade is saved and read as ever.
var openThirdWrap = bug{"the third wrap takes no audit key", []edit{
	{"internal/crypto/share/wrap.go", "pad := digest.Sum(digest.TradeWrap,", `if reader == audit {
			shared = group.Encoded{}
		}
		pad := digest.Sum(digest.TradeWrap,`},
}, []string{"P10: the dealers' secrets opened a trade without its audit key"}}

// This is tried on a ledger with no audit key. On any other the stranger gets the dealers' shares, and still opens nothing.
var anyoneReads = bug{"anyone may read", []edit{
	{"internal/protocol/read/respond.go", "h.commitment(index).Admits(q.Reader)", "true"},
}, []string{"P8: a stranger read a trade"}}
