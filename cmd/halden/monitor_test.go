package main

import (
	"bufio"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"halden.example/halden/internal/testkit/testnet"
)

func TestAMonitorThatIsStoppedAfterAFailedPassSaysSo(t *testing.T) {
	t.Parallel()
	roster := filepath.Join(t.TempDir(), "roster")
	testnet.Must(0, os.WriteFile(roster, testnet.New(4, 3).Roster.Bytes(), 0o644))
	cmd := exec.CommandContext(t.Context(), "halden", "monitor", "a.test.", "--roster", roster, "--server", "http://127.0.0.1:1", "--every", "1h")
	errors := bufio.NewReader(testnet.Must(cmd.StderrPipe()))
	testnet.Must(0, cmd.Start())
	testnet.Must(errors.ReadString('\n'))
	testnet.Must(0, cmd.Process.Signal(syscall.SIGTERM))
	io.Copy(io.Discard, errors)
	if err := cmd.Wait(); fmt.Sprint(err) != "exit status 1" {
		t.Errorf("it has checked nothing, and ends with %v", err)
	}
}
