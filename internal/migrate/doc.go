// Package migrate brings the data of earlier releases into the present formats. It runs before a node starts, and
// no protocol code knows of it. Each step can be repeated after a crash, and none writes to a folder that needs no step.
package migrate
