// Package member is who may trade: the roster that the authority signs.
//
// The roster goes to gateways and members only. Nodes see only its digest, so nothing
// that they hold can be matched against a list of members.
package member
