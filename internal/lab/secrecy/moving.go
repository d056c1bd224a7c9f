package secrecy

import (
	"slices"

	"tidewater.example/sealed/internal/base/quorum"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/lab/check"
	"tidewater.example/sealed/internal/lab/history"
	"tidewater.example/sealed/internal/protocol/handover"
)

const (
	vaultOpened = "P29: a moving attacker opened the vault"
	overQuota   = "P29: the moving attacker broke the counting rule, so secrecy was not tested"
)

// moving pools all that the run's thief copied and was dealt, in all its rounds. Then, for
// each committee in which it has as many seats as are tolerated, one more dealer must open the vault.
func (r *Run) moving() error {
	loot := r.History.Theft().Loot
	if len(loot) == 0 {
		return nil
	}
	p, f := r.newPool(), check.Tolerated(len(r.Order.Committees[0].Seats))
	counted := make([]quorum.Seats, len(r.Order.Committees))
	for _, l := range loot {
		k := new(handover.Secrets)
		if err := wire.Unmarshal(l.Secrets, k); err != nil {
			return err
		}
		victim := r.Suspects[slices.IndexFunc(r.Suspects, func(s *check.Suspect) bool { return s.Name == l.Node })]
		if err := p.add(traitor{victim, k}); err != nil {
			return err
		}
		if l.Epoch >= uint64(len(counted)) || !l.SitsIn(r.Order.Committees[l.Epoch]) {
			continue
		}
		if l.Source != history.DealtByOldCopy {
			counted[l.Epoch].Add(l.Seat)
		}
		if l.Source == history.Copied {
			r.Checked("thief_seats_copied", 1)
		} else {
			r.Checked("thief_seats_dealt", 1)
		}
	}
	got := p.attack()
	r.Checked("thief_trades_attacked", len(r.targets))
	if got.vault != nil {
		r.Add(vaultOpened, "it has the vault key, and read %d of %d trades with it", len(got.byVault), len(r.targets))
	} else if len(got.byKeyShares) > 0 {
		r.Add(opened, "a moving attacker got %d by key shares", len(got.byKeyShares))
	}

	controls := 0
	for epoch, seats := range counted {
		if seats.Len() > f {
			r.Add(overQuota, "%d seats of epoch %d count", seats.Len(), epoch)
		}
		if seats.Len() != f {
			continue
		}
		controls++
		if err := r.controlMoving(p, uint64(epoch), seats); err != nil {
			return err
		}
	}
	if rounds := r.History.Theft().Rounds; controls <= rounds {
		r.Add(controlFailed, "in %d rounds the moving attacker had %d seats of only %d committees", rounds, f, controls)
	}
	return nil
}

// controlMoving gives the thief one dealer of an epoch beyond the seats that it has.
func (r *Run) controlMoving(p *pool, epoch uint64, seats quorum.Seats) error {
	control := p.clone()
	dealers := r.dealers(epoch)
	if i := slices.IndexFunc(dealers, func(t traitor) bool { return !seats.Has(t.Seat) }); i >= 0 {
		if err := control.add(dealers[i]); err != nil {
			return err
		}
	}
	if got := control.attack(); got.vault == nil || len(got.byVault) < len(r.targets) {
		r.Add(controlFailed, "with one more dealer of epoch %d, the moving attacker got %d of %d by the vault", epoch, len(got.byVault), len(r.targets))
	} else {
		r.Checked("thief_committees_at_the_limit", 1)
	}
	return nil
}
