//go:build !amd64 || purego

package group

var fastest engine = library{}

const wide = false
