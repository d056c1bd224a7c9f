package office

import (
	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/rosters/offices"
)

// ContactFile is the file of a profile that lists the offices. It holds one Contact, or an [[office]] table for each.
const ContactFile = offices.File

// A Contact says how to reach an office: its Address as host:port, the Member that runs it, which by default is
// deal.Office, and a Priority, of which the lowest is tried first. The address is not trusted: the server there must
// prove the key that the member has under the roster in force.
type Contact offices.Contact

// Open is New with the contacts that a profile holds.
func Open(m *client.Member, profile string) (*Client, error) {
	listed, err := offices.Read(profile)
	if err != nil {
		return nil, err
	}
	contacts := convert[Contact](listed)
	return New(m, contacts[0], contacts[1:]...), nil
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
func (c *Client) Offices() int { return len(c.contacts) }
