package planted

import (
	"flag"
	"os"
	"os/exec"
	"regexp"
	"testing"
)

// -order-bugs shows that TestAKeyHasOneTrade can fail: it catches all 24 bugs. It is off because each takes a build of the SDK's
// tests, which is 12 minutes of one core in all. Turn it on after a change to the rule or that test. See journal/order-keys.md.
var runOrderBugs = flag.Bool("order-bugs", false, "run the SDK's random test once for each bug in the rule of order keys")

const (
	placeFile, ruleFile, cardsFile = "client/place.go", "client/rule.go", "client/cards.go"
	answerFile, basisFile          = "client/place_answer.go", "client/basis.go"
)

// orderFault matches what TestAKeyHasOneTrade says of a broken promise, and nothing that it says of a fault in itself.
var orderFault = regexp.MustCompile(`(?m)^.*(trades that bind$|has two answers|was told "|is refused:|has no way forward|not in force:|the receipt disagree).*$`)

// An orderBug changes one part of the rule of docs/spec/order-keys.md.
type orderBug struct {
	name  string
	edits []edit
}

// lookUpPresentSlot is code for a placement that gives the answer of the present card's slot, if that has a trade.
const lookUpPresentSlot = `if saved, _ := m.savedOrAbsent(ctx, p.slot.ID()); saved != nil {
	present, _ := b.holds(m.Address())
	if receipt, err := p.answerSlot(ctx, saved, present); receipt != nil {
		return receipt, err
	}
}
`

// withIsLate gives a placement the question whether its key is dated over ten minutes after the switch to version 4.
var withIsLate = edit{placeFile, "// A refusal is an error", `func (p *placement) isLate(ctx context.Context) bool {
	tip, err := p.member.freshTip(ctx)
	for height := uint64(1); err == nil && height <= tip.Height; height++ {
		h, err := p.member.headerAt(ctx, height)
		if err != nil {
			return false
		}
		if version, _ := p.member.versionOf(ctx, h.Epoch); version >= 4 {
			return !p.key.ripeAt(blockTime(h))
		}
	}
	return false
}

// A refusal is an error`}

var orderBugs = []orderBug{
	{"a trade after its card's retirement ends the key", []edit{
		{answerFile, "at.retired(card) { //", "false && at.retired(card) { //"},
	}},
	{"retired cards are not asked", []edit{
		{placeFile, "range retired {", "range retired[:0] {"},
	}},
	{"retired cards are asked only about keys up to their retirement", []edit{
		{ruleFile, "return key.ripeAt(c.retiredAt)", "return !key.time.After(c.retiredAt)"},
	}},
	{"the header's time is not held against the key's", []edit{
		{ruleFile, "case !key.ripeAt(blockTime(b.header)):", "case false:"},
	}},
	{"a withdrawal may be dated ahead", []edit{
		{placeFile, "own, err := mayOrder(b, m.Address(), p.key)", `own, err := mayOrder(b, m.Address(), p.key)
			if p.intent == toEnd {
				own, err = mayOrder(b, m.Address(), orderKey{})
			}`},
	}},
	{"there is no first_card", []edit{
		{placeFile, "p.key, m.firstCard)", "p.key, PublicKey{})"},
	}},
	{"first_card may name a card to come", []edit{
		{ruleFile, "case first == own.Sign:", "case first == own.Sign || from < 0:"},
	}},
	{"first_card also applies to dated keys", []edit{
		{ruleFile, "	if key.dated {\n		return slices.DeleteFunc", "	if key.dated && first != own.Sign {\n		return slices.DeleteFunc"},
	}},
	{"a card is used before it is in force", []edit{
		{ruleFile, "	case !inForce:\n		return Card{},", "	case !inForce && card.Name == \"\":\n		return Card{},"},
	}},
	{"a lost card counts as having saved nothing", []edit{
		{placeFile, "return nil, refusal{errLostKey(card, p.key)}", "continue"},
	}},
	{"a later card is asked though an earlier one could not be", []edit{
		{placeFile, "return nil, refusal{errLostKey(card, p.key)}", lookUpPresentSlot + "return nil, refusal{errLostKey(card, p.key)}"},
	}},
	{"the slot is looked up before too_early", []edit{
		{placeFile, "	if err == nil || early {", "	if early {\n" + lookUpPresentSlot + "}\n	if err == nil || early {"},
	}},
	{"a later time is taken for a retirement", []edit{
		{cardsFile, "retiredAt = start.Time()", "retiredAt = slices.MaxFunc([]time.Time{start.Time(), blockTime(b.header)}, time.Time.Compare)"},
	}},
	{"unknown_member is final", []edit{
		{"client/order.go", "code.Of(err).Final()", "(code.Of(err).Final() || code.Of(err) == code.UnknownMember)"},
	}},
	{"a trade that is written off ends its key", []edit{
		{ruleFile, "case errors.Is(f.unread, code.WrittenOff):", "case false:"},
	}},
	{"a trade that is written off gives no answer", []edit{
		{answerFile, "case errors.Is(err, code.WrittenOff):", "case false:"},
	}},
	{"a profile with no list goes on", []edit{
		{placeFile, "	if p.listed {\n", "	if true {\n"},
	}},
	{"a profile with no list goes on with later keys", []edit{
		{placeFile, "	if p.listed {\n", "	if p.listed || p.member.ledger.founding < 4 && p.isLate(ctx) {\n"},
		withIsLate,
	}},
	{"the list is not read for later keys", []edit{
		{placeFile, "	if isOld {\n", "	if p.listed, p.slot = p.listed || isOld, m.ledger.slot(m.keys, p.key); isOld && !p.isLate(ctx) {\n"},
		withIsLate,
	}},
	{"the list may be made before the switch", []edit{
		{"client/upgrade.go", "card, err := mayOrder(b,", "b.version = 4\n card, err := mayOrder(b,"},
		{"client/upgrade.go", "m.NeedsUpgrade(ctx)", "func() (bool, error) { return true, nil }()"},
	}},
	{"the list is made from slips, with no search", []edit{
		{"client/upgrade_search.go", "if err := s.scan(ctx, slips); err != nil {", "if err := error(nil); err != nil {"},
	}},
	{"the list leaves out trades that bind nobody", []edit{
		{"internal/storage/oldrefs/decide.go", "if t.Marked {", "if t.Marked && t.Standing != Void {"},
	}},
	{"the roster at hand serves, though no header names it", []edit{
		{basisFile, "	return b, err\n", `	if err == nil && b.roster != nil && h == m.ledger.newest.Load() && b.roster.Number > h.Roster.Number {
				b.header = new(*h)
				b.header.Roster = b.roster.Ref()
			}
			return b, err
			`},
	}},
	{"the ledger counts a split of an earlier roster", []edit{
		{"internal/protocol/ledger/block.go", "b.Roster == h.Roster.Number", "b.Roster <= h.Roster.Number"},
	}},
}

// TestPlantedOrderBugs checks that each bug has its place in the source. With -order-bugs, it also runs the SDK's random test with each, until a seed fails.
func TestPlantedOrderBugs(t *testing.T) {
	for _, b := range orderBugs {
		t.Run(b.name, func(t *testing.T) {
			planted := overlay(t, b.edits)
			if !*runOrderBugs {
				return
			}
			t.Parallel()
			test := exec.CommandContext(t.Context(), "go", "test", "-vet=off", "-overlay", planted, root+"/client",
				"-run", "^TestAKeyHasOneTrade$", "-order-lives", "600", "-parallel", "4")
			test.Env = append(os.Environ(), "SEALED_TEST_WAY=frames")
			out, _ := test.CombinedOutput()
			caught := orderFault.Find(out)
			if caught == nil {
				t.Fatalf("no seed broke a promise:\n%.4000s", out)
			}
			t.Logf("%s\n%s", regexp.MustCompile(`\d+ seeds ran`).Find(out), caught)
		})
	}
}
