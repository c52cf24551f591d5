package readapi

import (
	"golang.org/x/mod/sumdb/tlog"

	"halden.example/halden/internal/store/ledger"
)

// tileOf returns the tile that a request names, and the last statement that it covers.
// The tiles of c2sp.org/tlog-tiles are those of package tlog at height 8, under slightly other paths.
func tileOf(r *request) (tile tlog.Tile, last uint64, err error) {
	level := r.PathValue("level")
	path := "tile/8/" + level
	if level == "entries" {
		path = "tile/8/data"
	}
	tile, err = tlog.ParseTilePath(path + "/" + r.PathValue("index"))
	if err != nil || level == "data" {
		return tile, 0, notFound("not a path of c2sp.org/tlog-tiles")
	}
	// Each hash of the tile covers 1<<shift statements. No log has as many as 1<<62.
	shift := 8 * min(max(tile.L, 0), 8)
	if uint64(tile.N) >= 1<<54>>shift {
		return tile, 0, ledger.ErrUnpublished
	}
	return tile, (uint64(tile.N)<<8 + uint64(tile.W)) << shift, nil
}

// tile serves the log as c2sp.org/tlog-tiles, whose checkpoint is /checkpoint.
func (a *api) tile(r *request) (response, error) {
	tile, last, err := tileOf(r)
	if err != nil {
		return response{}, err
	}
	if err := a.reach(r, last); err != nil {
		return response{}, err
	}
	if err := r.spend(readCost * tile.W); err != nil {
		return response{}, err
	}
	answer := response{cache: forEver, kind: binary}
	if r.PathValue("level") != "entries" {
		answer.body, err = inTurn(r, func() ([]byte, error) { return tlog.ReadTileData(tile, a.Ledger) })
		return answer, err
	}
	next := uint64(tile.N)<<8 + 1
	readOn := func() (response, error) {
		for ; next <= last; next++ {
			statement, err := a.Ledger.Statement(next)
			if err != nil {
				return response{}, err
			}
			answer.body = append(append(answer.body, byte(len(statement)>>8), byte(len(statement))), statement...)
		}
		return answer, nil
	}
	for {
		whole, err := inTurn(r, readOn)
		if err == nil || err == errBusy {
			return whole, err
		}
		if _, err := fetch(a, r, next, a.Ledger.Statement); err != nil {
			return response{}, err
		}
	}
}
