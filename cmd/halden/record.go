package main

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"halden.example/halden/internal/migrate"
	"halden.example/halden/internal/node"
	"halden.example/halden/internal/ops/config"
	"halden.example/halden/internal/protocol/escrow"
	"halden.example/halden/internal/protocol/witness"
	"halden.example/halden/internal/store/disk"
	"halden.example/halden/internal/userfile"
)

func init() {
	witnessCommand.AddCommand(witnessExport(), witnessImport(), witnessRestored(), witnessNewest(), witnessEndSitOut())
}

// onRecord makes cmd one that works on the data folder of a witness that is not running.
func onRecord(cmd *cobra.Command, done string, run func(folder disk.FS, args []string) error) *cobra.Command {
	cmd.RunE = func(_ *cobra.Command, args []string) error {
		c, err := config.ReadWitness(witnessConfigFile)
		if err != nil {
			return err
		}
		folder, err := disk.OpenFolder(c.Data)
		if errors.Is(err, disk.ErrInUse) {
			return fmt.Errorf("%s is in use: stop the witness first", c.Data)
		} else if err != nil {
			return err
		}
		defer folder.Close()
		if err := migrate.Witness(folder, slog.New(slog.DiscardHandler)); err != nil {
			return err
		}
		if err := run(folder, args); err != nil {
			return err
		}
		cmd.PrintErrln(done)
		return nil
	}
	return cmd
}

func witnessExport() *cobra.Command {
	return onRecord(&cobra.Command{
		Use:   "export FILE",
		Short: "Take the signing record out, to move the witness to another machine",
		Long: `Write the signing record to a new file, for "halden witness import". The witness
will not start from this data folder again, because two copies of it could sign
two statements at one number. The file holds no secret. It also has what the
witness keeps for the authority: its promise, drafts and sealed orders.

A second export from the same folder may be out of date, so a witness that
imports it sits out, as after a restore.`,
		Example: "  halden witness export alice.record --config witness.toml",
		Args:    cobra.ExactArgs(1),
	}, "Exported. Take the file, the key, the roster and the configuration to the new machine, and run \"halden witness import\" there.",
		func(folder disk.FS, args []string) error {
			if err := node.LeaveMirror(folder); err != nil {
				return err
			}
			// The file and its room come first, so that neither a mistyped path nor a full disk retires the folder.
			f, err := os.OpenFile(args[0], os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
			if err != nil {
				return err
			}
			defer f.Close()
			err = witness.ExportTo(folder, exportFile{f})
			if err != nil {
				os.Remove(args[0])
			}
			return err
		})
}

// An exportFile is a [witness.ExportFile].
type exportFile struct{ *os.File }

func (f exportFile) TakeRoom(size int) error {
	disk.WriteInPlace(f.File)
	return errors.Join(f.Fill(make([]byte, size)), config.SyncFolder(filepath.Dir(f.Name())))
}

func (f exportFile) Fill(export []byte) error {
	_, err := f.WriteAt(export, 0)
	return errors.Join(err, f.Sync())
}

func (f exportFile) Destroy() error {
	if err := os.Remove(f.Name()); err != nil {
		return err
	}
	f.Close() // which frees its room
	return config.SyncFolder(filepath.Dir(f.Name()))
}

// escrowSuffix names the file beside the record in which a witness of version 6 exports its escrow.
const escrowSuffix = ".escrow"

// maxExport bounds an exported record or escrow, with room to spare.
const maxExport = 8 * escrow.MaxBytes

// readExport returns an exported record in the present format.
func readExport(name string) ([]byte, error) {
	record, err := userfile.Bytes(name, maxExport)
	if err != nil {
		return nil, err
	}
	orders, err := userfile.Bytes(name+escrowSuffix, maxExport)
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return nil, err
	}
	record, err = migrate.Export(record, orders)
	if err != nil {
		return nil, fmt.Errorf("%s%s: %w: copy it again, or delete it", name, escrowSuffix, err)
	}
	return record, nil
}

// checkExport refuses the wrong file while that is still easy to mend. If the key or the roster has yet to come, the start does.
func checkExport(record []byte) error {
	c, err := config.ReadWitness(witnessConfigFile)
	if err != nil {
		return err
	}
	key, keyErr := config.ReadWitnessKey(c.Key)
	roster, rosterErr := config.ReadRoster(c.Roster)
	if keyErr != nil || rosterErr != nil {
		return nil
	}
	return witness.CheckExport(record, key.Name, key.Signing.PublicKey(), roster.Origin)
}

func witnessImport() *cobra.Command {
	return onRecord(&cobra.Command{
		Use:   "import FILE",
		Short: "Put an exported signing record in an empty data folder",
		Long: `Let a witness that has moved sign again, also if the log waits for it. It needs
its keys, the first roster and a fresh roster.now. If the log has gone on
since the export, it first sits out for about 12 statements.

The file is deleted, for it is out of date from the next signature on. Never
import it a second time: start with an empty data folder instead.`,
		Example: "  halden witness import alice.record --config witness.toml",
		Args:    cobra.ExactArgs(1),
	}, "Imported, and the file is deleted. Delete its copies too, and start the witness.",
		func(folder disk.FS, args []string) error {
			record, err := readExport(args[0])
			if err != nil {
				return err
			}
			if err := checkExport(record); err != nil {
				return fmt.Errorf("%s: %w", args[0], err)
			}
			if err := witness.Import(folder, record); err != nil {
				return err
			}
			if err := migrate.ForbidNewest(folder); err != nil { // that right was the last record's
				return err
			}
			if err := os.Remove(args[0]); err != nil {
				return fmt.Errorf("the record is imported, but you must delete its file yourself: %w", err)
			}
			err = os.Remove(args[0] + escrowSuffix)
			if err != nil && !errors.Is(err, os.ErrNotExist) {
				return fmt.Errorf("the record is imported, but you must delete its escrow yourself: %w", err)
			}
			return config.SyncFolder(filepath.Dir(args[0]))
		})
}

func witnessRestored() *cobra.Command {
	return onRecord(&cobra.Command{
		Use:   "restored",
		Short: "Declare that the data folder came from a backup",
		Long: `A backup has forgotten what was signed since, and looks intact all the same. Run
this after every restore, before the witness starts. It will then sit out until
the log has passed all that it could have signed: about 12 statements.`,
		Example: "  halden witness restored --config witness.toml",
		Args:    cobra.NoArgs,
	}, "Declared. Start the witness: it will sit out, and then sign again by itself.",
		func(folder disk.FS, _ []string) error {
			blank, err := witness.IsBlank(folder)
			if err != nil {
				return err
			}
			if err := migrate.ForbidNewest(folder); err != nil {
				return err
			}
			if err := witness.DeclareRestore(folder); err != nil {
				return err
			}
			c, err := config.ReadWitness(witnessConfigFile)
			if err != nil {
				return err
			}
			if err := node.DeclareRestoreBeside(c.Data, folder); err != nil {
				return fmt.Errorf("this folder will sit out, but a disk that is mounted at %s later would not: if the restored data is on a disk that is not mounted, mount it and run this again: %w", c.Data, err)
			}
			if blank {
				return errors.New("this folder will sit out, but it holds no record of a recent signature: if the restored data is on a disk that is not mounted, mount it and run this again; otherwise start the witness")
			}
			return nil
		})
}

func witnessNewest() *cobra.Command {
	return onRecord(&cobra.Command{
		Use:   "newest",
		Short: "Declare that the data of a release before cb358474 is the newest of its key",
		Long: `A folder or an export of such a release cannot prove that it is no backup, so the
witness sits out until the log has gone on. If the log waits for this witness,
declare that its key has signed nothing that this folder lacks.

Never declare a folder that was restored, or whose key has run elsewhere since.
The witness might then sign two statements at one number.`,
		Example: "  halden witness newest --config witness.toml",
		Args:    cobra.NoArgs,
	}, "Declared. Start the witness.",
		func(folder disk.FS, _ []string) error { return migrate.DeclareNewest(folder) })
}

func witnessEndSitOut() *cobra.Command {
	var accepted bool
	cmd := onRecord(&cobra.Command{
		Use:   "end-sit-out",
		Short: "Let a witness that lost its signing record sign, although the log has stopped",
		Long: `A sit-out ends by itself when the log moves on. This is for when it cannot,
because too many witnesses lost their disks at once. If the authority has shown
two statements at one number, and no peer tells this witness, it may sign the
second, and will count as dishonest. Agree on it with the other operators first.

It also has a forgetful witness keep the authority's drafts and orders again,
without being readmitted by a leader.`,
		Example: "  halden witness end-sit-out --accept-the-risk --config witness.toml",
		Args:    cobra.NoArgs,
	}, "The sit-out is ended. Start the witness.",
		func(folder disk.FS, _ []string) error {
			if !accepted {
				return errors.New(`this witness might then sign two statements at one number: read "halden witness end-sit-out --help", and add --accept-the-risk`)
			}
			return witness.EndSitOut(folder)
		})
	cmd.Flags().BoolVar(&accepted, "accept-the-risk", false, "say that you have read this (required)")
	return cmd
}
