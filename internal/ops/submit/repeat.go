package submit

import (
	"context"
	"slices"

	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/internal/net/writeapi"
	"halden.example/halden/internal/protocol/authority/intake"
	"halden.example/halden/snapshot"
)

// FilledIn is for a large change whose key is taken. An earlier run may have filled in its TTLs, from the zone as it was then.
// It returns the edits of that run, or nil if the key's statement has none that are one of these forms.
func FilledIn(ctx context.Context, c *writeapi.Client, key string, forms ...[]snapshot.Edit) ([]snapshot.Edit, error) {
	const growth = 2 // of a change by its TTLs, at most
	if !slices.ContainsFunc(forms[0], zone.LeavesTTLOpen) || len(snapshot.AppendEdits(nil, forms[0]))*growth < intake.Large {
		return nil, nil
	}
	number, err := c.Wait(ctx, key)
	if err != nil {
		return nil, err
	}
	payload, err := c.Payload(ctx, number)
	if err != nil {
		return nil, err
	}
	changes, _ := snapshot.SplitChanges(payload) // that fails for a handover, which has no large change
	for _, data := range changes {
		for _, edits := range forms {
			if len(data) > intake.Large && intake.Completes(data, snapshot.AppendChange(nil, snapshot.Change{ID: [16]byte(data), Edits: edits})) {
				edits, _ = snapshot.FindChange(data, [16]byte(data))
				return edits, nil
			}
		}
	}
	return nil, nil
}
