// Package upgrade runs two real builds in one cluster under load. The newer is the
// present source with a patch that adds version 4 of the protocol. The package has only tests.
//
// The upgrade from version 1 changes the ordering engine, and cannot be rolled. Package stored tests it.
package upgrade
