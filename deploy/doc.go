// Package deploy holds configuration for the programs that work with Halden. Its
// tests run those files, with only addresses and paths changed, in the real
// programs against the real halden. They skip where a program is missing;
// .ci/packages lists the Debian packages.
package deploy
