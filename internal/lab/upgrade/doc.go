// Package upgrade rolls a cluster from the real programs of commit d4cfc1f8 to the present ones, under load, and
// raises it to version 4 of the protocol. It builds the older programs from the git history, so it needs a clone
// that has that commit. The package has only tests.
//
// The upgrade from version 1 changes the ordering engine, and cannot be rolled. Package stored tests it.
package upgrade
