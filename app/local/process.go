package local

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"syscall"
	"time"

	"ferrowmere.coop/tallyline/internal/node/home"
)

// stopTimeout is how long a node gets to stop by itself before it is killed.
const stopTimeout = 20 * time.Second

// A Node is one node's folder and, while it runs, its process.
type Node struct {
	// Home is its folder. Save a changed Config before the next Start.
	*home.Home
	// Command is the program and first arguments that run it; "--dir" and the
	// folder are added. Env is added to the environment. Both may be changed
	// between runs.
	Command, Env []string

	mu      sync.Mutex
	process *os.Process
	exited  chan struct{}
	cpu     time.Duration
}

// LogFile is where the node's output goes, over all its runs.
func (n *Node) LogFile() string { return filepath.Join(n.Dir, "node.log") }

// Panicked returns the line of the log that tells of a panic while serving a caller, which a node survives, or "".
func (n *Node) Panicked() string {
	log, _ := os.ReadFile(n.LogFile())
	_, after, found := bytes.Cut(log, []byte("http: panic serving"))
	if !found {
		return ""
	}
	line, _, _ := bytes.Cut(after, []byte("\n"))
	return "a panic while serving" + string(line)
}

// Start starts the node's process, unless it is running. It does not wait.
func (n *Node) Start() error {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.process != nil {
		return nil
	}
	log, err := os.OpenFile(n.LogFile(), os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer log.Close()
	cmd := exec.Command(n.Command[0], slices.Concat(n.Command[1:], []string{"--dir", n.Dir})...)
	cmd.Env = slices.Concat([]string{fmt.Sprint("GOMAXPROCS=", coresEach())}, os.Environ(), n.Env)
	cmd.Stdout, cmd.Stderr = log, log
	cmd.SysProcAttr = childAttributes()
	if err := cmd.Start(); err != nil {
		return fmt.Errorf("starting the node in %s: %w", n.Dir, err)
	}
	n.process, n.exited = cmd.Process, make(chan struct{})
	go n.reap(cmd, n.exited)
	return nil
}

// coresEach is about a seventh of the machine. A node turns callers away when its
// own cores are all busy, which never happens if it counts its neighbours' too.
func coresEach() int { return max((runtime.GOMAXPROCS(0)+6)/7, 2) }

func (n *Node) reap(cmd *exec.Cmd, exited chan struct{}) {
	_ = cmd.Wait() // why it ended is in its log
	n.mu.Lock()
	defer n.mu.Unlock()
	n.process = nil
	n.cpu += cmd.ProcessState.UserTime() + cmd.ProcessState.SystemTime()
	close(exited)
}

// PID returns the id of the node's process, or 0 if it is not running.
func (n *Node) PID() int {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.process == nil {
		return 0
	}
	return n.process.Pid
}

// PastCPU returns the CPU time of all the node's processes that have ended.
func (n *Node) PastCPU() time.Duration {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.cpu
}

// Exited returns a channel that is closed once the node is not running.
func (n *Node) Exited() <-chan struct{} { return n.signal(0) }

// signal sends a signal if the node runs, and returns the channel that is
// closed once that process has ended.
func (n *Node) signal(signal syscall.Signal) <-chan struct{} {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.process == nil {
		exited := make(chan struct{})
		close(exited)
		return exited
	}
	_ = n.process.Signal(signal) // fails only if it has just ended
	return n.exited
}

// Stop asks the node to stop, and waits until it has.
func (n *Node) Stop() {
	exited := n.signal(syscall.SIGTERM)
	n.Resume()
	select {
	case <-exited:
	case <-time.After(stopTimeout):
		n.Kill()
	}
}

// Kill ends the node as a crash would, and waits until it has gone.
func (n *Node) Kill() { <-n.signal(syscall.SIGKILL) }

// Pause freezes the node with its connections open.
func (n *Node) Pause() { n.signal(syscall.SIGSTOP) }

// Resume undoes Pause.
func (n *Node) Resume() { n.signal(syscall.SIGCONT) }

// Wipe kills the node and leaves it only its keys and configuration.
func (n *Node) Wipe() error {
	n.Kill()
	return os.RemoveAll(n.DataDir())
}

// AdminURL is where the node serves its health, metrics and profiles.
func (n *Node) AdminURL() string { return "http://" + n.Config.Listen.Admin }

// WaitReady waits until the node has caught up, answers clients and votes.
func (n *Node) WaitReady(ctx context.Context) error { return n.waitFor(ctx, "/readyz") }

// WaitStarted waits until the node has opened its ports, which is all that one with no seat can do.
func (n *Node) WaitStarted(ctx context.Context) error { return n.waitFor(ctx, "/healthz") }

func (n *Node) waitFor(ctx context.Context, path string) error {
	return n.waitUntil(ctx, func() bool { return n.answers(ctx, path) })
}

func (n *Node) waitUntil(ctx context.Context, done func() bool) error {
	exited := n.Exited()
	for !done() {
		select {
		case <-exited:
			return n.failure(errors.New("it stopped"))
		case <-ctx.Done():
			return n.failure(ctx.Err())
		case <-time.After(25 * time.Millisecond):
		}
	}
	return nil
}

func (n *Node) answers(ctx context.Context, path string) bool {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, n.AdminURL()+path, nil)
	if err != nil {
		return false
	}
	request.Close = true
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return false
	}
	defer response.Body.Close()
	// A node of another committee may be holding this port.
	return response.StatusCode == http.StatusOK && response.Header.Get(home.KeyHeader) == n.PublicKey().String()
}

func (n *Node) failure(why error) error {
	log, _ := os.ReadFile(n.LogFile())
	log = bytes.TrimSpace(log)
	last := log[bytes.LastIndexByte(log, '\n')+1:]
	return fmt.Errorf("the node in %s is not ready: %w; %s ends: %s", n.Dir, why, n.LogFile(), last)
}
