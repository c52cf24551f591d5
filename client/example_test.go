package client_test

import (
	"context"
	"fmt"
	"log"
	"os"

	"halden.example/halden/client"
)

// A verified copy of the zone, kept up to date.
func Example() {
	ctx, store := context.Background(), client.Folder("state")
	file, err := os.ReadFile("roster.txt")
	if err != nil {
		log.Fatal(err)
	}
	roster, err := client.OpenRoster(file, store)
	if err != nil {
		log.Fatal(err)
	}
	c, err := client.New(client.Config{Roster: roster, Store: store, Servers: []string{"https://cache.example", "https://witness.example"}})
	if err != nil {
		log.Fatal(err)
	}
	zone, entry, err := c.Snapshot(ctx)
	if err != nil {
		log.Fatal(err)
	}
	for follower := c.Follow(entry.Checkpoint); ; {
		fmt.Println(zone.Len(), "names at", entry.Time())
		if entry, err = follower.Next(ctx); err == nil {
			zone, err = entry.Apply(zone)
		}
		if err != nil {
			log.Fatal(err)
		}
	}
}
