package main

import (
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"runtime/debug"
	"syscall"

	"golang.org/x/term"
)

// signalStatusBase plus a signal's number is the status that shells give a process which that signal has ended.
const signalStatusBase = 128

// abortOnPanic makes a panic or a fatal error of the Go runtime end the process with SIGABRT. The default is
// exit status 2, which tx and submit give to finalized transactions.
func abortOnPanic() {
	// A core dump would hold keys. Lowering a limit cannot fail.
	if os.Getenv("GOTRACEBACK") != "crash" {
		_ = syscall.Setrlimit(syscall.RLIMIT_CORE, &syscall.Rlimit{})
	}
	debug.SetTraceback("crash")
}

// runInChildProcess runs the command line in a child, and returns its exit status. The first process of a
// container needs it: that cannot end itself with a signal, and the Go runtime then exits with status 2.
func runInChildProcess() int {
	signals := make(chan os.Signal, 2)
	signal.Notify(signals, syscall.SIGINT, syscall.SIGTERM, syscall.SIGHUP, syscall.SIGQUIT)
	child, err := startChildProcess()
	if err != nil {
		fmt.Fprintln(os.Stderr, "maren:", err)
		return signalStatusBase + int(syscall.SIGABRT)
	}
	go func() {
		for received := range signals {
			_ = child.Process.Signal(received) // The child may have exited.
		}
	}()
	_ = child.Wait() // ProcessState describes the failure.
	if status := child.ProcessState.Sys().(syscall.WaitStatus); status.Signaled() {
		return signalStatusBase + int(status.Signal())
	}
	return child.ProcessState.ExitCode()
}

func startChildProcess() (*exec.Cmd, error) {
	path, err := os.Executable()
	if err != nil {
		return nil, err
	}
	child := &exec.Cmd{
		Path: path, Args: os.Args, Stdin: os.Stdin, Stdout: os.Stdout, Stderr: os.Stderr,
		// In a process group of its own, the child gets a terminal's Ctrl-C only once.
		SysProcAttr: &syscall.SysProcAttr{Setpgid: true, Foreground: term.IsTerminal(int(os.Stdin.Fd()))},
	}
	return child, child.Start()
}
