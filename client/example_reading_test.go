package client_test

import (
	"context"
	"errors"
	"fmt"
	"log"
	"os"

	"halden.example/halden/client"
	"halden.example/halden/snapshot"
)

// exampleClient returns a client of a log with a statement for each edit. The package's
// own example shows how to make one for real servers.
func ExampleClient_Lookup() {
	ctx, c := context.Background(), exampleClient(nil, "add nl. 172800 NS ns1.dns.nl.")
	name, err := snapshot.ParseName("www.example.nl")
	if err != nil {
		log.Fatal(err)
	}
	answer, err := c.Lookup(ctx, name)
	if err != nil {
		log.Fatal(err)
	}
	fmt.Println(answer)

	// The zone knows the name only by the delegation above it.
	delegation, err := c.Cover(ctx, answer)
	if err != nil {
		log.Fatal(err)
	}
	fmt.Println(delegation)
	fmt.Println(delegation.Records)
	// Output:
	// ; the zone has no records for www.example.nl.
	// nl. 172800 IN NS ns1.dns.nl.
	// [172800 IN NS ns1.dns.nl.]
}

// Every change from the first statement on, each checked against the snapshot that was cosigned.
func ExampleFollower() {
	c := exampleClient(nil, "add nl. NS ns1.dns.nl.", "replace nl. NS ns.thief.example.")
	zone, follower := snapshot.Empty(), c.FollowFrom(1)
	for range 2 {
		entry, err := follower.Next(context.Background())
		if err != nil {
			log.Fatal(err)
		}
		next, err := entry.Apply(zone)
		if err != nil {
			log.Fatal(err)
		}
		for d := range snapshot.Differences(zone, next) {
			fmt.Println("statement", entry.Number, d.Name, "loses", d.Removed(), "and gains", d.Added())
		}
		zone = next
	}
	// Output:
	// statement 1 nl. loses [] and gains [3600 IN NS ns1.dns.nl.]
	// statement 2 nl. loses [3600 IN NS ns1.dns.nl.] and gains [3600 IN NS ns.thief.example.]
}

// A client that is shown a second log stops, with evidence that anyone can check.
func ExampleForkError() {
	folder, err := os.MkdirTemp("", "example")
	if err != nil {
		log.Fatal(err)
	}
	defer os.RemoveAll(folder)
	ctx, store := context.Background(), client.Folder(folder)
	if _, err := exampleClient(store, "add nl. NS ns1.dns.nl.").Head(ctx); err != nil {
		log.Fatal(err)
	}

	_, err = exampleClient(store, "add nl. NS ns.thief.example.").Head(ctx)
	if fork, ok := errors.AsType[*client.ForkError](err); ok && fork.Evidence != nil {
		fmt.Println("the log forks at statement", fork.Number)
		fmt.Println("the evidence holds:", network.Roster.CheckEvidence(fork.Evidence) == nil)
	}
	// Output:
	// the log forks at statement 1
	// the evidence holds: true
}
