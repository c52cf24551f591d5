package config

import (
	"os"
	"path/filepath"
)

// MirrorVariable is the variable of the environment that names a folder, such as one under /run, for
// the mirror of a witness's signing record. It is no setting, since an older release would refuse that.
//
// With a mirror, a witness whose data folder is restored within one boot forgets no vote, and so does not sit out for
// 33 s. It costs 256 KB, or a few MB in a busy zone. The unit sets it, and "halden dev" makes the folder. Elsewhere it
// is off, because only the operator knows a folder that no restore reaches: set it wherever there is one. See
// journal/bugs/F36-an-old-disk-signs-twice.md and journal/bugs/F130-restored-disks-stop-the-log.md.
//
// A resolver keeps there the name of the zone that it last served, and so can start while the log is out of reach, or its policy unmet.
// A replica, like a witness, keeps there the evidence that its disk refuses.
const MirrorVariable = "HALDEN_MIRROR"

// MirrorBeside returns the folder that serves for the mirror, if it exists and the variable is not set.
func MirrorBeside(data string) string { return filepath.Join(filepath.Dir(data), "mirror") }

// Mirror returns the folder for the mirror of the signing record, or "" if there is none.
func (c *Witness) Mirror() string {
	if dir := os.Getenv(MirrorVariable); dir != "" {
		return dir
	}
	if info, err := os.Stat(MirrorBeside(c.Data)); err != nil || !info.IsDir() {
		return ""
	}
	return MirrorBeside(c.Data)
}
