// This module's path lies outside the ledger's, so that the compiler refuses it the internal packages.
module promisecheck

go 1.26.0
