module halden.example/halden

go 1.26.0

require (
	github.com/miekg/dns v1.1.74
	github.com/supranational/blst v0.3.17
	golang.org/x/mod v0.43.0
)

require (
	golang.org/x/net v0.63.0 // indirect
	golang.org/x/sys v0.50.0 // indirect
)
