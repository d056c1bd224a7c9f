package logqueue

import "errors"

type loggedError struct{ error }

func (e loggedError) Unwrap() error { return e.error }

// Logged marks an error that a process has put in its log. The command does not print it again,
// since that would be a line of text among JSON.
func Logged(err error) error { return loggedError{err} }

// WasLogged reports whether err was marked by [Logged].
func WasLogged(err error) bool {
	_, logged := errors.AsType[loggedError](err)
	return logged
}
