package office

// NoteAnswered makes the listed office with this index the one that has answered last.
func (c *Client) NoteAnswered(office int) { c.answered.Store(&c.listed()[office]) }
