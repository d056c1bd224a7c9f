package console

import (
	"maps"
	"slices"
	"time"

	"tidewater.example/sealed/api"
	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/net/remote"
	"tidewater.example/sealed/internal/ops/status"
	"tidewater.example/sealed/internal/protocol/committee"
	"tidewater.example/sealed/internal/protocol/genesis"
	"tidewater.example/sealed/internal/protocol/handover"
	"tidewater.example/sealed/internal/protocol/ledger"
)

const (
	keptSeconds = 300
	maxSkew     = 5 // seconds by which a gateway's clock may differ from ours

	// recentFor is how long a quorum's word on the tip is shown as current. It outlasts a handover.
	recentFor = 5 * time.Second
)

// A sight is all that the console has heard. It does no I/O.
type sight struct {
	genesis *genesis.Genesis
	ledger  digest.Hash

	// Proven.
	committees     []*ledger.ProvenCommittee // the latest few, newest first and with no gap; never the founders
	sitting        *committee.Committee
	registry       *genesis.Registry
	decrees        uint64
	roster         uint64 // the number of the one in force
	height, trades uint64
	confirmed      time.Time // when a quorum last said that there was no later block

	// Agreed by more of the sitting dealers than may be faulty.
	progress remote.Progress

	// Claimed. A process that is absent has not been asked yet.
	accounts map[sign.PublicKey]account
	gateways map[sign.PublicKey]*api.StatusResponse   // nil if silent
	seconds  map[int64]map[sign.PublicKey]*api.Second // by our clock
}

// An account is a node's latest answer.
type account struct {
	*remote.StatusReply        // nil if it gave none
	due                 uint64 // the ledger's height before it was asked
}

func (a account) behind() uint64 { return a.due - min(a.due, a.Height) }

func newSight(g *genesis.Genesis) *sight {
	return &sight{
		genesis: g, ledger: g.ID(), sitting: g.Founders(), registry: &g.Registry,
		accounts: make(map[sign.PublicKey]account),
		gateways: make(map[sign.PublicKey]*api.StatusResponse),
		seconds:  make(map[int64]map[sign.PublicKey]*api.Second),
	}
}

type placedNode struct {
	committee.Node
	seat   int
	dealer bool
}

// nodes returns everyone, seat by seat. A replaced dealer is in no pool, but
// sits until the round ends.
func (s *sight) nodes() (nodes []placedNode) {
	for seat, pool := range s.registry.Pools {
		dealer := s.sitting.Seats[seat].Node
		nodes = append(nodes, placedNode{dealer, seat, true})
		for _, node := range pool {
			if node.Key != dealer.Key {
				nodes = append(nodes, placedNode{node, seat, false})
			}
		}
	}
	return nodes
}

// lacking returns the next epoch, going back, whose committee the list of changes needs, or 0.
func (s *sight) lacking() uint64 {
	if len(s.committees) == 0 || len(s.committees) > keptChanges {
		return 0
	}
	return s.committees[len(s.committees)-1].Epoch - 1
}

// learn takes the latest committee, and reports whether it is new.
func (s *sight) learn(latest *ledger.ProvenCommittee) bool {
	if latest.Epoch <= s.sitting.Epoch {
		return false
	}
	kept := s.committees[:min(len(s.committees), keptChanges)]
	if latest.Epoch != s.sitting.Epoch+1 {
		kept = nil
	}
	s.committees, s.sitting = slices.Insert(slices.Clone(kept), 0, latest), latest.Committee
	s.progress.Phase, s.progress.Winners = handover.Idle, nil
	return true
}

// hearSurvey takes what a survey that began at the given time has proven, and
// reports whether the registry has changed.
func (s *sight) hearSurvey(survey *status.Survey, began time.Time) bool {
	if survey.Header.Height < s.height {
		return false
	}
	s.height, s.trades = survey.Header.Height, survey.Header.End()-1
	s.roster = survey.Header.Roster.Number
	if survey.Recent {
		s.confirmed = began
	}
	changed := survey.Registry.Decrees > s.decrees
	s.decrees, s.registry = survey.Registry.Decrees, &survey.Registry.Registry
	if changed {
		s.forgetReplaced()
	}
	return changed
}

// forgetReplaced drops what was heard from nodes and gateways that the ledger no longer lists.
func (s *sight) forgetReplaced() {
	listed := make(map[sign.PublicKey]bool)
	for _, n := range s.nodes() {
		listed[n.Key] = true
	}
	for _, g := range s.registry.Gateways {
		listed[g.Key] = true
	}
	maps.DeleteFunc(s.accounts, func(key sign.PublicKey, _ account) bool { return !listed[key] })
	maps.DeleteFunc(s.gateways, func(key sign.PublicKey, _ *api.StatusResponse) bool { return !listed[key] })
}

// recent reports whether what is proven is also known to be the ledger's present state.
func (s *sight) recent(now time.Time) bool { return now.Sub(s.confirmed) < recentFor }

func (s *sight) hearNode(key sign.PublicKey, a account) {
	s.accounts[key] = a
	if _, dealer := s.sitting.SeatOf(key); dealer && a.StatusReply != nil {
		s.agree(a.StatusReply)
	}
}

// agree takes a handover's progress from a dealer's reply, if enough others bear it out.
func (s *sight) agree(latest *remote.StatusReply) {
	same := 0
	for seat := range s.sitting.Seats {
		a := s.accounts[s.sitting.Seats[seat].Key]
		if a.StatusReply != nil && a.Height >= s.height && a.Epoch == s.sitting.Epoch && sameProgress(a.Progress, latest.Progress) {
			same++
		}
	}
	if same >= s.sitting.Size().Threshold() {
		s.progress = *latest.Progress
	}
}

func sameProgress(a, b *remote.Progress) bool {
	return a != nil && b != nil && a.Status == b.Status && slices.Equal(a.Winners, b.Winners)
}

func (s *sight) hearGateway(key sign.PublicKey, r *api.StatusResponse, now time.Time) {
	s.gateways[key] = r
	oldest := now.Unix() - keptSeconds
	maps.DeleteFunc(s.seconds, func(unix int64, _ map[sign.PublicKey]*api.Second) bool { return unix < oldest })
	past := r.GetSeconds()
	if len(past) == 0 {
		return
	}
	skew := int64(past[len(past)-1].GetUnix()) - now.Unix()
	if -maxSkew <= skew && skew <= maxSkew {
		skew = 0
	}
	for _, second := range past {
		if unix := int64(second.GetUnix()) - skew; oldest <= unix && unix <= now.Unix()+maxSkew {
			if s.seconds[unix] == nil {
				s.seconds[unix] = make(map[sign.PublicKey]*api.Second)
			}
			s.seconds[unix][key] = second
		}
	}
}
