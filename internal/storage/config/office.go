package config

import (
	"cmp"
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"time"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/text"
)

// Office is the file of a settlement office.
type Office struct {
	Profile  string `toml:"profile" comment:"The profile of a member whose grant covers every trade."`
	Database string `toml:"database" comment:"A SQLite file, which is made if it is missing, or a postgres:// URL."`
	Listen   string `toml:"listen" comment:"Where to listen for members."`
	Monitor  string `toml:"monitor,omitempty" comment:"Where to serve /metrics, /healthz and /readyz. It has no password."`
	Zone     string `toml:"zone,omitempty" comment:"The time zone in which you bill, whose statements are the fastest. The default is UTC."`

	Proofs             string `toml:"proofs,omitempty" comment:"The folder of the proofs that watchers are sent. The default is beside a SQLite file, or else in the profile."`
	ProofDays          int    `toml:"proof_days,omitempty" comment:"For how many days a proof is kept. The default is 7."`
	MaxProcesses       int    `toml:"max_processes,omitempty" comment:"The most processes that serve watchers, which are started as they are needed. The default is 32."`
	WatchersPerProcess int    `toml:"watchers_per_process,omitempty" comment:"How many watchers each serves. The default, and the most, is 16,384, or fewer if the limit on open files is under 20,000."`
}

const (
	defaultProofDays    = 7
	maxProofDays        = 100 * 366
	defaultMaxProcesses = 32
)

// IsPostgres reports whether a database is named by a PostgreSQL URL, and not by the path of a SQLite file.
func IsPostgres(database string) bool {
	return strings.HasPrefix(database, "postgres://") || strings.HasPrefix(database, "postgresql://")
}

// LoadOffice reads and checks an office's file.
func LoadOffice(path string) (*Office, error) {
	data, err := text.ReadBytes(path, text.MaxSettings)
	if err != nil {
		return nil, code.BadConfig.Errorf("%v; give the path of the office's TOML file", err)
	}
	o := new(Office)
	err = DecodeTOML(data, o)
	if err == nil {
		err = o.check(folderOf(path))
	}
	if err != nil {
		return nil, code.BadConfig.Errorf("%s: %v", path, err)
	}
	return o, nil
}

func (o *Office) check(dir string) (err error) {
	address, _, _ := strings.Cut(o.Database, "?")
	switch {
	case o.Profile == "" || o.Database == "":
		return errors.New(`profile, database: give both, as in profile = "office" and database = "books.db"`)
	case IsPostgres(o.Database) && strings.Count(address, "@") > 1: // or errors would show the rest of a password as the host
		return errors.New("database: has more than one @; within a name or a password, write it as %40")
	case IsPostgres(o.Database):
	case strings.ContainsAny(o.Database, ":="): // or a mistyped URL would become the name of a file, password and all
		return errors.New("database: is neither a plain path nor a URL that begins with postgres://")
	default:
		err = Locate("database", &o.Database, dir)
	}
	if err := cmp.Or(err, Locate("profile", &o.Profile, dir), (&Process{Listen: o.Listen, Monitor: o.Monitor}).CheckNetwork()); err != nil {
		return err
	}
	if _, err := Zone(o.Zone); err != nil {
		return fmt.Errorf("zone: %w", err)
	}
	return o.checkWatching(dir)
}

// Zone returns the time zone of a name that means the same on every machine.
func Zone(name string) (*time.Location, error) {
	zone, err := time.LoadLocation(name)
	if err != nil || zone == time.Local || name == "localtime" { // both stand for this machine's
		return nil, fmt.Errorf("%q is no time zone; name one such as Europe/Berlin", name)
	}
	return zone, nil
}

// Location returns the zone of a file that has been loaded.
func (o *Office) Location() *time.Location {
	zone, _ := Zone(o.Zone)
	return zone
}

// checkWatching also fills in the defaults.
func (o *Office) checkWatching(dir string) error {
	switch {
	case o.ProofDays < 0 || o.ProofDays > maxProofDays:
		return fmt.Errorf("proof_days: give a number from 1 to %d", maxProofDays)
	case o.MaxProcesses < 0 || o.WatchersPerProcess < 0:
		return errors.New("max_processes, watchers_per_process: neither may be negative")
	}
	o.ProofDays, o.MaxProcesses = cmp.Or(o.ProofDays, defaultProofDays), cmp.Or(o.MaxProcesses, defaultMaxProcesses)
	switch {
	case o.Proofs != "":
		return Locate("proofs", &o.Proofs, dir)
	case IsPostgres(o.Database):
		o.Proofs = filepath.Join(o.Profile, "proofs")
	default:
		o.Proofs = o.Database + ".proofs"
	}
	return nil
}
