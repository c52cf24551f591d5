// Package stories has only tests. They play lies and honest traffic against the guard, with Debian's Unbound, BIND,
// Knot Resolver and PowerDNS Recursor, under a signed mock root. They need Linux and root, and make network namespaces
// that lead nowhere.
package stories
