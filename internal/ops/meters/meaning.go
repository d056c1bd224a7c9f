package meters

// A column that is not read may still say that a row's number is not the energy fed in during its time. All names are as letters gives them.

import (
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
)

// A rule is the test that the cells of one column must pass.
type rule struct {
	agrees func(r *row, cell string) bool
	cure   string // what to do about a cell that fails, if the file is wrong
}

const (
	cureFormat = "correct the header, --zone or --interval"
	cureFlow   = "give only the energy that was fed in during each reading, and not what was consumed or a meter's running count"
)

var (
	factorName   = regexp.MustCompile(`multipli|^mult$|fa[ck]tor([^yi]|$)|facteur|coeffici|divisor|scal(e|ing|ar)$|^(ct|vt|pt|transformer)*ratio$|[ck]onstante?$`)
	exponentName = regexp.MustCompile(`powerof(ten|10)|exponent|scaler`)
	// otherFactor matches the factors that meters and tariffs give of something other than the energy.
	otherFactor = regexp.MustCompile(`powerfactor|leistungsfaktor|(load|capacity)factor|emission|co2|carbon|price|preis|cost|tarif|tax|^vat`)
	flowName    = regexp.MustCompile(`^(energy|energie|power|meter|reading)?(direction|dir|flow|flowdirection|flowdir|richtung|flussrichtung|lieferrichtung|importexport|inout)(code)?$`)
	kindName    = regexp.MustCompile(`^(reading|register|channel|value|energy|measurement|data)?(type|kind|register|channel|measurement|quantity)(name|id|code)?$|accumulation`)
	statusName  = regexp.MustCompile(`^(reading|read|meter|data|value|measurement|validation|mess|messwert)?(status|state|quality|validity|validation|flags?|qualität)(code|flags?|method)?$`)
	remarkName  = regexp.MustCompile(`^(note|comment|remark)s?$|^(bemerkung|kommentar)$`)
	validName   = regexp.MustCompile(`^(is)?(valid|ok|gültig)$`)
	invalidName = regexp.MustCompile(`^(is|has)?(invalid|missing|error|fault|ungültig)(data|value|flag)?$`)
)

// ruleOfMeaning returns the rule for a column that scales a reading, says what it counts, or says that it is no reading at all.
func (t *table) ruleOfMeaning(name string) (_ rule, applies bool) {
	of := func(agrees func(string) bool, cure string) (rule, bool) {
		verdicts := make(map[string]bool)
		return rule{func(_ *row, cell string) bool {
			if !hasKey(verdicts, cell) {
				verdicts[cell] = agrees(cell)
			}
			return verdicts[cell]
		}, cure}, true
	}
	const cureFactor, cureStatus = "multiply the energy out and remove that column", "correct the line, or remove it if the meter gave no reading"
	switch {
	case exponentName.MatchString(name):
		return of(func(cell string) bool { return strings.Trim(cell, "0.,+-") == "" }, cureFactor)
	case factorName.MatchString(name) && !otherFactor.MatchString(name):
		return of(t.scalesNothing, cureFactor)
	case flowName.MatchString(name):
		return of(isOutward, cureFlow)
	case kindName.MatchString(name) || strings.Contains(name, "obis") || name == "kennzahl":
		return of(func(cell string) bool { return !countsOtherwise(cell) }, cureFlow)
	case statusName.MatchString(name):
		return of(func(cell string) bool { return !badStatus.MatchString(noFault.ReplaceAllString(words(cell), "")) }, cureStatus)
	case remarkName.MatchString(name):
		return of(func(cell string) bool { return noError.MatchString(cell) || !badRemark.MatchString(words(cell)) }, cureStatus)
	case validName.MatchString(name):
		return of(func(cell string) bool { return !no.MatchString(cell) && !badStatus.MatchString(words(cell)) }, cureStatus)
	case invalidName.MatchString(name):
		return of(func(cell string) bool {
			return no.MatchString(cell) || noError.MatchString(cell) || letters(cell) == ""
		}, cureStatus)
	}
	return rule{}, false
}

var (
	one   = regexp.MustCompile(`(?i)^([x×*] ?)?0*1([.,]0+)?( ?[x×])?$|^100([.,]0+)? ?%$|^(none|n/?a|-+)$`)
	ratio = regexp.MustCompile(`^(\d+) ?[:/] ?(\d+)$`)
)

// scalesNothing also passes the k of a file that has its energy in kWh, since some standards call that prefix the multiplier.
func (t *table) scalesNothing(cell string) bool {
	if parts := ratio.FindStringSubmatch(cell); parts != nil {
		return parts[1] == parts[2]
	}
	return one.MatchString(cell) || t.unit == kilowattHours && (cell == "k" || strings.EqualFold(cell, "kilo"))
}

var (
	consumption = regexp.MustCompile(`(?i)import|consum|usage|\bused\b|from.?(the )?grid|bezug|verbrauch|afname|soutirage|offtake|^(in|inbound|incoming|forward|load|a\+|\+a)$`)
	production  = regexp.MustCompile(`(?i)export|f(ee|e)d.?in|generat|produc|inject|to.?(the )?grid|einspeis|erzeug|teruglever`)
	// outward has the other words for feeding in, and the points of the compass, which are the direction of a roof.
	outward = regexp.MustCompile(`(?i)^(out|outbound|outgoing|outflow|reverse|sell|sold|a-|-a|n/?a|-+|((north|south|east|west)[- ]?)+)$`)
	pair    = regexp.MustCompile(`(?i)^[\pL-]+( ?[/&+] ?|-| and | und )[\pL-]+( meter)?$`)
	denial  = regexp.MustCompile(`(?i)\b(no|non|not|without|excl\w*|ohne|keine?)\b`)
	running = regexp.MustCompile(`(?i)cumul|kumul|z(ä|ae)hlerstand|register.?read|meter.?index|reactive|blind`)

	// obisCode gives the medium, the quantity and the kind of measurement of a code of IEC 62056, such as 1-0:2.8.0 or 1.0.2.8.0.255.
	obisCode = regexp.MustCompile(`(?:^|[^\d.])(?:(\d)[-.]\d{1,2}[:.])?(\d{1,2})\.(\d{1,2})\.\d{1,3}(?:[*.]\d{1,3})?(?:$|[^\d.])`)
	// fullObisCode can be told from a version or a date wherever it stands.
	fullObisCode = regexp.MustCompile(`\b1-\d{1,2}:\d{1,2}\.\d{1,2}\.\d`)
)

// isOutward fails a direction that it does not know, since meters disagree even on which way "delivered" and "received" are.
func isOutward(cell string) bool {
	if obisCode.MatchString(cell) {
		return !hasOtherCode(cell)
	}
	return outward.MatchString(cell) || production.MatchString(cell) && !consumption.MatchString(cell) && !countsOtherwise(cell)
}

// countsOtherwise passes a cell that only lists both flows, as the type of a meter does.
func countsOtherwise(cell string) bool {
	listsBoth := production.MatchString(cell) && pair.MatchString(cell)
	isDenied := production.MatchString(cell) && denial.MatchString(cell)
	return consumption.MatchString(cell) && !listsBoth || isDenied || running.MatchString(cell) || hasOtherCode(cell)
}

// hasOtherCode passes only electricity (1) that is exported (2), and counted within a period (9 or 29). 2.8.0 is the meter's running count.
func hasOtherCode(cell string) bool {
	parts := obisCode.FindStringSubmatch(cell)
	if parts == nil {
		return false
	}
	medium, quantity, kind := parts[1], integer(parts[2]), integer(parts[3])
	return medium != "" && medium != "1" || quantity != 2 || kind != 9 && kind != 29
}

// hasOtherFullCode is for a cell of any column, so it spares most of them the pattern.
func hasOtherFullCode(cell string) bool {
	return strings.Contains(cell, "1-") && strings.Contains(cell, ".") && fullObisCode.MatchString(cell) && hasOtherCode(cell)
}

// An estimate or a substitute is not among the bad statuses, since those are what a grid's operator bills by.
const badWords = `invalid|missing|errors?|err|faulty?|failed|failure|bad|rejected|implausible|corrupt(ed)?|offline|unavailable|null|` +
	`no ?(data|read(ing)?|value)|not ?(valid|ok|available|read)|ungültig|ungueltig|fehlt|fehlend|fehler(haft)?|gestört|unplausibel`

var (
	badStatus = regexp.MustCompile(`(^| )(` + badWords + `)( |$)`)
	badRemark = regexp.MustCompile(`^((meter|reading|data|value) )?(` + badWords + `)( (reading|data|value))?$`)
	noFault   = regexp.MustCompile(`\b(no|not|without|kein) (errors?|faulty?|missing|fehler)\b`)
	no        = regexp.MustCompile(`(?i)^(0|n|no|f|false|none|nein|falsch)$`)

	// noError has what a database or a program writes where there is nothing to report.
	noError = regexp.MustCompile(`(?i)^(null|\\N|ok|0[.,]0+)$`)

	wordBreak = regexp.MustCompile(`[^\pL]+`)
	camelHump = regexp.MustCompile(`(\p{Ll})(\p{Lu})`)
)

// words returns those of a cell in lower case, with one space between them.
func words(cell string) string {
	return strings.TrimSpace(strings.ToLower(wordBreak.ReplaceAllString(camelHump.ReplaceAllString(cell, "$1 $2"), " ")))
}

// timeWords may stand around the word that makes a column a reading's start or end. Any other, as in contract_end, makes it that of something else.
const timeWords = `(interval|period|reading|read|slot|measurement|delivery|date|datum|time|zeit|stamp|ts|dt|at|of|iso|utc|gmt|local|lokal|cest|cet|unix|epoch)*`

var (
	endName   = regexp.MustCompile(`^` + timeWords + `(end|ends|ended|ending|to|until|till|through|stop|finish|bis|ende)` + timeWords + `$`)
	startName = regexp.MustCompile(`^` + timeWords + `(start|from|begin|von|beginn)` + timeWords + `$`)
	unixTime  = regexp.MustCompile(`^(\d{10})(\d{3})?$`)
	utcName   = regexp.MustCompile(`utc|gmt`)
)

// ruleOfTime holds a column that gives the start or the end under another name against the one that the row was given.
func (t *table) ruleOfTime(name string, isEnd bool) rule {
	isUTC, known := utcName.MatchString(name), make(map[string][]stamp)
	agrees := func(r *row, cell string) bool {
		at := r.Start
		if isEnd {
			at = r.End
		}
		if !hasKey(known, cell) {
			known[cell] = stampsOf(cell)
		}
		for _, s := range known[cell] {
			if s.isDay && (!isEnd || !r.from.isDay) || t.shows(s, r, at, isUTC) {
				return true // a day beside times of day is that of the bill
			}
		}
		if known[cell] != nil {
			return false
		}
		hasClock := func(offset int64) bool { return isClockOf(cell, at.Unix()+offset) }
		return slices.ContainsFunc(t.offsetsOf(r, at, isUTC), hasClock) || isEnd && !isUTC && isEndOf(r, cell)
	}
	if isEnd && !t.hasEnd() {
		return rule{agrees, "name that column end and give its times an offset if they are in another zone, or correct --zone or --interval"}
	}
	return rule{agrees, cureFormat}
}

// stampsOf returns all that a cell may mean.
func stampsOf(cell string) (stamps []stamp) {
	if parts := unixTime.FindStringSubmatch(cell); parts != nil {
		seconds, _ := strconv.ParseInt(parts[1], 10, 64)
		return []stamp{{wall: seconds}}
	}
	for _, order := range []DateOrder{DayFirst, MonthFirst, YearFirst} {
		if s, err := parseStamp(cell, order, true); err == nil {
			stamps = append(stamps, s)
		}
	}
	return stamps
}

// offsetsOf returns the seconds east in which another column may give a local time of a row: those of its start, and those of the zone.
func (t *table) offsetsOf(r *row, at time.Time, isUTC bool) []int64 {
	if isUTC {
		return []int64{0}
	}
	offsets := []int64{r.from.wall - r.Start.Unix()}
	if t.Zone != nil {
		_, east := at.In(t.Zone).Zone()
		offsets = append(offsets, int64(east))
	}
	return offsets
}

// shows reports whether a stamp names an instant of a row, or the minute or day that ends then.
func (t *table) shows(s stamp, r *row, at time.Time, isUTC bool) bool {
	offsets := []int64{int64(s.offset)}
	if s.local {
		offsets = t.offsetsOf(r, at, isUTC)
	}
	for _, offset := range offsets {
		if early := at.Unix() + offset - s.wall; early >= 0 && (early <= 60 || s.isDay && early <= secondsInDay) {
			return true
		}
	}
	return false
}

// isClockOf passes a cell that has no time of day, and one that has that of a wall time or of the minute before it.
func isClockOf(cell string, wall int64) bool {
	parts := clockForm.FindStringSubmatch(cell)
	if parts == nil {
		return true
	}
	stated, _ := parseClock(parts[1], parts[2], parts[3], strings.ToLower(parts[4]))
	return (wall-stated)%secondsInDay <= 60
}
