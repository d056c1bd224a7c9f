package office

import (
	"sync/atomic"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/rosters/offices"
)

// ContactFile is the file of a profile that lists the offices. It holds one Contact, or an [[office]] table for each.
const ContactFile = offices.File

// A Contact says how to reach an office: its Address as host:port, the Member that runs it, which by default is
// deal.Office, and a Priority, of which the lowest is tried first. The address is not trusted: the server there must
// prove the key that the member has under the roster in force.
type Contact offices.Contact

// Open is New with the contacts that a profile holds. The client reads them again for each call, and a watch
// for each connection, so an office that is moved or added needs no restart.
func Open(m *client.Member, profile string) (*Client, error) {
	listed, err := offices.Read(profile)
	if err != nil {
		return nil, err
	}
	contacts := convert[Contact](listed)
	c := New(m, contacts[0], contacts[1:]...)
	c.profile = profile
	return c, nil
}

// listed returns the offices in the order of their rank. While the profile's list cannot be read, as in the middle of an edit, the last one holds.
func (c *Client) listed() []Contact {
	if c.profile == "" {
		return *c.contacts.Load()
	}
	if read, err := offices.Read(c.profile); err == nil {
		c.contacts.Store(new(rank(convert[Contact](read), c.rankedFor)))
	}
	return *c.contacts.Load()
}

func holding(contacts []Contact) *atomic.Pointer[[]Contact] {
	held := new(atomic.Pointer[[]Contact])
	held.Store(&contacts)
	return held
}

// rank returns the contacts in the order in which a member tries them.
func rank(contacts []Contact, name string) []Contact {
	return convert[Contact](offices.Rank(convert[offices.Contact](contacts), name))
}

func convert[To, From Contact | offices.Contact](contacts []From) []To {
	converted := make([]To, len(contacts))
	for i, contact := range contacts {
		converted[i] = To(contact)
	}
	return converted
}

// Offices returns how many offices a call may try.
func (c *Client) Offices() int { return len(c.listed()) }

// listsOtherThan reports whether there is another office to turn to. The one in use may have left the list since.
func (c *Client) listsOtherThan(inUse Contact) bool {
	listed := c.listed()
	return len(listed) > 1 || listed[0] != inUse
}
