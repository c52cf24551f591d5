// Package e2e has the end-to-end tests. They run the files of package deploy, with
// only addresses and paths changed, in the real programs against the real halden.
// They skip where a program is missing; .ci/packages lists the Debian packages.
//
// Other tests here set up a network by hand, with the commands in the operators'
// guides, and then change, move, lose and rebuild its parts.
package e2e
