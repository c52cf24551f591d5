package migrate

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"

	"halden.example/halden/internal/protocol/witness"
	"halden.example/halden/internal/store/disk"
)

// Before cb358474 a signing record named no key, and before 2b0540e1 it had no mark against restores. Nothing in such
// a folder proves that it is the newest. So it keeps all its contents and sits out, unless its operator declares that it is.

// undeclaredName is the file which says that a folder sits out for no other reason.
const undeclaredName = "undeclared"

// Witness converts a witness's data folder.
func Witness(folder disk.FS, log *slog.Logger) error {
	if err := convertKeeper(folder); err != nil {
		return fmt.Errorf("converting the data folder: %w", err)
	}
	if err := doubtRecord(folder); err != nil {
		return fmt.Errorf("converting the data folder: %w", err)
	}
	undeclared, err := isUndeclared(folder)
	if undeclared {
		log.Warn(`the data folder is of an earlier release, and sits out until the log has gone on: if the log waits for this witness, read "halden witness newest --help"`)
	}
	return err
}

// doubtRecord makes a record that names no key sit out, and withdraws the right to declare it once that sit-out has ended.
func doubtRecord(folder disk.FS) error {
	record, err := witness.Summarize(peek{folder})
	switch {
	case err != nil:
		return err
	case !record.Anonymous && record.SittingOut:
		return nil
	case !record.Anonymous:
		return ForbidNewest(folder)
	case record.Whole:
		// This comes first, since the sit-out hides whether the record owed one of its own.
		if err := disk.WriteFile(folder, undeclaredName, nil); err != nil {
			return err
		}
	}
	return witness.OweSitOut(folder)
}

func isUndeclared(folder disk.FS) (bool, error) {
	_, err := disk.ReadFile(folder, undeclaredName)
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return err == nil, err
}

// DeclareNewest ends the sit-out of a folder that [Witness] has converted, on its operator's word that it lacks nothing.
func DeclareNewest(folder disk.FS) error {
	undeclared, err := isUndeclared(folder)
	if err != nil {
		return err
	}
	if !undeclared {
		return errors.New("there is nothing to declare: the data folder needs no declaration, or is known to have lost something; start the witness")
	}
	if err := witness.EndSitOut(folder); err != nil {
		return err
	}
	return ForbidNewest(folder)
}

// ForbidNewest makes [DeclareNewest] refuse a folder, as it must once that is known to have been restored.
func ForbidNewest(folder disk.FS) error {
	undeclared, err := isUndeclared(folder)
	if !undeclared {
		return err
	}
	if err := folder.Remove(undeclaredName); err != nil {
		return err
	}
	return folder.Sync()
}
