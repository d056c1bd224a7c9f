// Package upgrade runs two real builds in one cluster under load. The newer is the
// present source with a patch that adds version 2 of the protocol. The package has only tests.
package upgrade
