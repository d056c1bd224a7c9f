package meters

// A title or a remark may say anything, so long as it is no reading and does not contradict the readings.

import (
	"regexp"
	"slices"
	"strings"
	"time"

	"tidewater.example/sealed/internal/protocol/committee"
)

// checkTitle refuses a record above the header that is a reading under some separator. One that only resembles a reading is a doubt,
// and a date beside a number does not yet, since the details of an export have those.
func (t *table) checkTitle(r record) error {
	const cause = "looks like a reading, and is above the header, as when a file is sorted or joined; move the header to the top, or remove the line"
	pieces := piecesOf(r.text)
	if t.fitsColumns(r) || t.fitsColumns(record{cells: pieces}) {
		return r.errorf(cause)
	}
	if mayBeReading(r.text) && !t.confirms(Columns) {
		hasClock := func(piece string) bool { return t.isTime(piece) && clockForm.MatchString(piece) }
		isTimed := len(pieces) <= len(t.names) && slices.ContainsFunc(pieces, hasClock) || spacedShape.MatchString(plain(r.text))
		if isTimed || slices.ContainsFunc(pieces, t.hasRowOf) {
			return r.errorf(cause + ", or give --confirm columns if it is a title")
		}
	}
	return t.checkUnits(&r, false)
}

// fitsColumns reports whether a record has a name, a time and some amount where the header has those.
func (t *table) fitsColumns(r record) bool {
	member, energy := r.cell(t.member), r.cell(t.energy)
	isLabelled := slices.ContainsFunc(r.cells, footerWords.MatchString) || labelOf(member) == sumLabel && member != memberName(member)
	isName := committee.CheckName(memberName(member)) == nil && (!isLabelled || t.hasRowOf(member))
	isAmount := hasDigit(energy) && !clockForm.MatchString(energy) && !numericForm.MatchString(energy)
	return isName && isAmount && t.isTime(r.cell(t.start))
}

// isTime takes a number of five digits for a spreadsheet's day only in a file that has its times so.
func (t *table) isTime(cell string) bool {
	if serialForm.MatchString(cell) && len(t.rows) > 0 {
		return serialForm.MatchString(t.rows[0].cell(t.start))
	}
	return timeShape.MatchString(cell)
}

func (t *table) hasRowOf(cell string) bool {
	name := memberName(cell)
	return committee.CheckName(name) == nil && slices.ContainsFunc(t.rows, func(r row) bool { return memberName(r.cell(t.member)) == name })
}

var (
	// statedZone finds the name of a zone, and any time of day just before it, since the zone is then only that time's.
	statedZone = regexp.MustCompile(`(\d:\d\d(?: ?[AP]M)?[ (]*)?\b((?:UTC|GMT)(?: ?[-+]\d\d?(?::?\d\d)?)?|[CE]ES?T|MES?Z|BST|(?:[ECMP]|AE|NZ)[SD]T|(?:Africa|America|Asia|Australia|Europe|Pacific)/[\w/]+)\b`)
	// statedLength finds the length of the readings, as in "15-minute values".
	statedLength = regexp.MustCompile(`(?i)\b(\d+[- ]?min(?:ute)?)s?[- ](?:values|intervals?|readings|data|resolution)\b`)

	germanZones = strings.NewReplacer("MESZ", "CEST", "MEZ", "CET")
)

// checkStatements refuses a title, a remark or a total that states another zone, unit, length or meaning than the readings were given.
func (t *table) checkStatements() error {
	others := slices.Concat(t.titles, t.remarks)
	for _, s := range t.totals {
		if err := t.checkUnits(&s.record, false); err != nil {
			return err
		}
	}
	for _, other := range others {
		for _, r := range []*row{&t.rows[0], &t.rows[len(t.rows)-1]} {
			if stated := t.contradiction(other, r); stated != "" {
				return other.errorf("says %q, but line %d reads as %d Wh fed in from %s to %s; correct the header, --zone or --interval, or give --confirm columns",
					stated, r.line, r.Wh, r.Start.Format(time.RFC3339), r.End.Format(time.RFC3339))
			}
		}
	}
	return nil
}

// contradiction returns what a record states that is not true of a reading, if anything.
func (t *table) contradiction(other record, r *row) string {
	var zones []string
	for _, found := range statedZone.FindAllStringSubmatch(other.text, -1) {
		if found[1] == "" {
			zones = append(zones, strings.ReplaceAll(found[2], " ", ""))
		}
	}
	if zones != nil && !slices.ContainsFunc(zones, func(zone string) bool { return t.isZoneOf(r, zone) || t.isSeasonOfZone(r, zone) }) {
		return zones[0]
	}
	if found := statedLength.FindStringSubmatch(other.text); found != nil && !isLengthOf(r, "resolution", found[1]) {
		return found[0]
	}
	for i, cell := range other.cells { // a name may be followed by its value, in that cell or the next
		name, value, _ := strings.Cut(cell, ":")
		if name, value = letters(name), strings.TrimSpace(value); value == "" {
			value = other.cell(i + 1)
		}
		if hasOtherFullCode(cell) {
			return cell
		}
		rule, hasRule := t.ruleOfMeaning(name)
		switch {
		case slices.Contains(zoneColumns, name) && zones == nil && zoneShape.MatchString(value) && !t.isZoneOf(r, value),
			hasRule && value != "" && !rule.agrees(r, value),
			(name == "interval" || name == "resolution") && lengthForm.MatchString(compact(value)) && !isLengthOf(r, name, value):
			return value
		}
	}
	return ""
}

// isSeasonOfZone allows a file to name a zone by its winter's or its summer's letters all year, as CET often does.
func (t *table) isSeasonOfZone(r *row, letters string) bool {
	for _, month := range []time.Month{time.January, time.July} {
		name, _ := time.Date(r.Start.Year(), month, 1, 0, 0, 0, 0, t.Zone).Zone()
		if name == germanZones.Replace(letters) && name != "GMT" { // which is also said for UTC
			return true
		}
	}
	return false
}
