package committee

import (
	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/crypto/share"
)

// FirstVersion is the lowest version of the protocol. Genesis says at which one a ledger is founded.
const FirstVersion = 1

// Version is the highest version of the protocol that this build supports. A build supports
// every earlier one too, because a new node checks each old block by the rules of its time.
const Version = KeyedVersion

// UrgentVersion adds urgent renewals, which concern nodes alone. So that no member or gateway
// need be upgraded for it, no committee bears it: it is in force while it is allowed.
const UrgentVersion = 3

// KeyedVersion brings in the keyed form of a trade, and splits that name their roster.
const KeyedVersion = 4

// Form returns the only form of a trade that the summary's epoch takes.
func (s *Summary) Form() share.Form { return FormIn(s.Version) }

// Form is [Summary.Form] for a whole committee.
func (c *Committee) Form() share.Form { return FormIn(c.Version) }

// FormIn returns the only form of a trade that a version of the protocol takes.
func FormIn(version uint32) share.Form {
	if version < KeyedVersion {
		return share.FirstForm
	}
	return share.KeyedForm
}

// NodeVersion is the highest version that this build supports, whether or not committees bear it.
const NodeVersion = max(Version, UrgentVersion)

// Supported returns code.TooOld if this build lacks the rules of the summary's epoch.
// The caller has verified s, since anyone can claim a version.
func (s *Summary) Supported() error { return supported(s.Version, s.Epoch) }

// Supported is [Summary.Supported] for a whole committee.
func (c *Committee) Supported() error { return supported(c.Version, c.Epoch) }

func supported(version uint32, epoch uint64) error {
	if version <= Version {
		return nil
	}
	return code.TooOld.Errorf("the ledger runs version %d of the protocol in epoch %d, and this build supports versions up to %d; "+
		"install a release of sealed that supports version %[1]d, and keep all files as they are", version, epoch, Version)
}
