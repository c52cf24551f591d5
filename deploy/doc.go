// Package deploy holds the units, the packaging, and configuration for the programs
// that work with Halden. Package e2e runs these files in the real programs.
package deploy
