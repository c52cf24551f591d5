package setup

import (
	"errors"
	"fmt"
	"slices"
)

// A run of "halden setup resolver" leaves a working resolver, or changes nothing. Only the pinned roster and any data stay.

// A restorePoint is a resolver's machine as it was before one zone was set up.
type restorePoint struct {
	files         fileSet // what each file was before the run first wrote it
	zones         []zonePlan
	zoneUnit      string // the one that served the zone, or ""
	hadGuard      bool
	hadAnchors    bool
	resolvconfRan bool
	serverRan     bool
	hasSwitched   bool // the run has come as far as the guard and the DNS server
}

// restorePointFor takes the plan's zones as they were read, and the zone that is to be set up.
func (m Machine) restorePointFor(zones []zonePlan, z zonePlan, s DNSServer) *restorePoint {
	point := &restorePoint{
		files:         fileSet{},
		zones:         zones,
		hadGuard:      exists(m.path(guardFile)),
		hadAnchors:    len(zones) > 0 && exists(m.path(planFile)),
		resolvconfRan: m.isRunning(resolvconfUnit),
		serverRan:     m.isRunning(s.unit),
	}
	i := slices.IndexFunc(zones, func(old zonePlan) bool { return old.Instance == z.Instance })
	switch {
	case i >= 0:
		point.zoneUnit = zones[i].unit()
	case m.isRunning(z.unitOf("resolver")): // it was set up by hand
		point.zoneUnit = z.unitOf("resolver")
	case m.isRunning(z.unitOf("light")):
		point.zoneUnit = z.unitOf("light")
	}
	return point
}

// goBack returns the machine to the point, and says with the cause of the failure whether that has worked.
func (m Machine) goBack(point *restorePoint, z zonePlan, s DNSServer, cause error) error {
	if err := m.restore(point, z, s); err != nil {
		return fmt.Errorf("%w\nGoing back has failed too: %w\nRun this again, or: halden setup resolver --undo", cause, err)
	}
	return fmt.Errorf("%w\nThis machine is back as it was", cause)
}

// restore takes every step, even if one fails.
func (m Machine) restore(point *restorePoint, z zonePlan, s DNSServer) error {
	var errs []error
	systemctl := func(arguments ...string) {
		errs = append(errs, m.run(append([]string{"systemctl"}, arguments...)...))
	}
	revive := func(unit string) {
		systemctl("enable", unit)
		systemctl("restart", unit)
	}
	if !point.hadGuard {
		errs = append(errs, m.removeGuard())
	}
	_, err := m.put(point.files)
	errs = append(errs, err)

	systemctl("disable", "--now", z.unitOf("resolver"), z.unitOf("light"))
	if point.zoneUnit != "" {
		revive(point.zoneUnit)
	}
	for _, other := range point.zones {
		if point.files[other.dir()+"/light.env"] != nil {
			systemctl("try-restart", other.unitOf("light"))
		}
	}
	if !point.hasSwitched {
		return errors.Join(errs...)
	}
	systemctl("daemon-reload")
	if point.hadGuard {
		revive(guardUnit)
	}
	if point.serverRan || m.isRunning(s.unit) {
		systemctl("restart", s.unit)
	}
	if point.resolvconfRan {
		systemctl("enable", "--now", resolvconfUnit)
	}
	if point.hadAnchors {
		revive(anchorsUnit)
	} else {
		systemctl("disable", "--now", anchorsUnit)
	}
	return errors.Join(errs...)
}
