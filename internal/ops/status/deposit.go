package status

import (
	"context"
	"fmt"
	"io"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/net/follow"
	"tidewater.example/sealed/internal/net/remote"
	"tidewater.example/sealed/internal/protocol/committee"
	"tidewater.example/sealed/internal/protocol/deposit"
	"tidewater.example/sealed/internal/protocol/ledger"
)

// A DepositReport says whether the vault key would outlive the loss of every dealer.
type DepositReport struct {
	// Usable says that the nodes serve a whole deposit, and that the present operators' keys open a quorum of its seats.
	Usable bool `json:"usable"`
	// Problem says why it is not usable, and what to do.
	Problem string `json:"problem,omitempty"`

	Epoch     uint64         `json:"epoch,omitempty"`     // of the newest whole deposit
	Needed    int            `json:"needed,omitempty"`    // how many of its seats open it
	Operators map[string]int `json:"operators,omitempty"` // how many of them each operator that is still listed holds
}

const depositHelp = `see "No usable deposit" in the runbook`

// Deposit gathers the newest whole deposit, as of the last survey. It is nil if the report has no epoch.
func (o *Observer) Deposit(ctx context.Context) (*deposit.Deposit, *DepositReport) {
	sitting := o.verifier.Latest()
	epochs := deposit.Epochs(sitting)
	if len(epochs) == 0 {
		return nil, &DepositReport{Problem: "dealers deposit the vault key only once an audit key is in force"}
	}
	var problem string
	for _, epoch := range epochs {
		d, err := o.gatherDeposit(ctx, sitting, epoch)
		if err == nil {
			return d, o.judgeDeposit(d)
		}
		if problem == "" {
			problem = fmt.Sprintf("%v; %s", err, depositHelp)
		}
	}
	return nil, &DepositReport{Problem: problem}
}

func (o *Observer) gatherDeposit(ctx context.Context, sitting *committee.Committee, epoch uint64) (*deposit.Deposit, error) {
	// The chain key alone may vouch for this committee, since its dealings prove shares of the sitting one's vault key.
	d, err := fromAnyNode(ctx, o, func(ctx context.Context, from remote.Node) (*deposit.Deposit, error) {
		ctx, cancel := context.WithTimeout(ctx, follow.LostAfter)
		defer cancel()
		data, err := from.Committee(ctx, epoch)
		if err != nil {
			return nil, err
		}
		c, err := ledger.NewVerifier(o.Genesis).Resume(data)
		if err != nil {
			return nil, err
		}
		if c.Epoch != epoch || c.Vault[0] != sitting.Vault[0] {
			return nil, code.BadCommittee
		}
		return deposit.New(o.ledger(), c)
	})
	if err != nil {
		return nil, fmt.Errorf("no node proves the committee of epoch %d", epoch)
	}
	follow.CompleteDeposit(ctx, d, o.sources())
	if !d.Whole() {
		return nil, fmt.Errorf("the nodes that answer have %d dealings of epoch %d, and it takes %d", d.Dealers().Len(), epoch, d.Committee.Size().Quorum())
	}
	return d, nil
}

func (o *Observer) judgeDeposit(d *deposit.Deposit) *DepositReport {
	n, covered := d.Committee.Size(), d.Covered(o.pools())
	r := &DepositReport{Usable: covered.Len() >= n.Quorum(), Epoch: d.Committee.Epoch, Needed: n.Threshold(), Operators: make(map[string]int)}
	for seat := range covered.Each() {
		r.Operators[d.Committee.Seats[seat].Operator]++
	}
	if !r.Usable {
		r.Problem = fmt.Sprintf("the present operators' keys open only %d seats of the deposit of epoch %d, which takes %d and should have %d; %s",
			covered.Len(), r.Epoch, r.Needed, n.Quorum(), depositHelp)
	}
	return r
}

// AddDeposit adds to a report what Deposit finds within a few seconds.
func (o *Observer) AddDeposit(ctx context.Context, r *LedgerReport) {
	ctx, cancel := context.WithTimeout(ctx, 2*askTimeout)
	defer cancel()
	_, r.Deposit = o.Deposit(ctx)
}

func (r *DepositReport) print(w io.Writer) {
	switch {
	case r == nil:
	case r.Usable:
		fmt.Fprintf(w, "deposit\tof epoch %d, which the operators of any %d of its seats can open\n", r.Epoch, r.Needed)
	default:
		fmt.Fprintf(w, "deposit\tnone that is usable: %s\n", r.Problem)
	}
}
