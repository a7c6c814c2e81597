// Package proxy runs the real nginx or HAProxy in front of a node, with its configuration from deploy/.
package proxy

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"ferrowmere.coop/tallyline/deploy"
	"ferrowmere.coop/tallyline/lab/usage"
)

// Programs are the proxies that can be run.
var Programs = []string{"nginx", "haproxy"}

// A Spec says what an operator would change in the configuration, and where the proxy keeps its files.
type Spec struct {
	Program, Dir string
	// Listen is where browsers call the proxy, and Node is the node's port for proxies.
	Listen, Node string
	// WebCertificate is a file with a certificate for browsers and its key. NodeCertificate is the node's proxies.pem.
	WebCertificate, NodeCertificate string
	// Cores is how many it uses; 0 means all.
	Cores uint
	// SharedAddresses lifts the limit on one address's connections, for a fleet whose devices have their machine's.
	SharedAddresses bool
}

// Find returns the path of a program. Debian puts both where only root's PATH leads.
func Find(program string) (string, error) {
	path, err := exec.LookPath(program)
	if err != nil {
		path, err = exec.LookPath("/usr/sbin/" + program)
	}
	if err != nil {
		return "", fmt.Errorf("%s is not installed", program)
	}
	return path, nil
}

// configure returns the shipped configuration with the spec's changes, and the arguments that run it from a file.
func (s Spec) configure(file string) (text string, args []string, err error) {
	changes := []string{"10.0.0.2:7405", s.Node, "/etc/ssl/tallyline/web.pem", s.WebCertificate, "/etc/ssl/tallyline/proxies.pem", s.NodeCertificate}
	if s.SharedAddresses {
		changes = append(changes, " 2048", " 65535")
	}
	switch s.Program {
	case "nginx":
		folders := "http {"
		for _, module := range []string{"client_body", "proxy", "fastcgi", "uwsgi", "scgi"} { // It makes these, though it never uses them.
			folders += fmt.Sprintf(" %s_temp_path temp;", module)
		}
		changes = append(changes, "http {", folders, "/run/nginx.pid", "nginx.pid", "listen 443", "listen "+s.Listen, "listen [::]", "# listen [::]")
		if s.Cores > 0 {
			changes = append(changes, "worker_processes auto", fmt.Sprint("worker_processes ", s.Cores))
		}
		if files := new(syscall.Rlimit); syscall.Getrlimit(syscall.RLIMIT_NOFILE, files) == nil && files.Max < 65536 { // or it would keep the soft limit
			changes = append(changes, "nofile 65536", fmt.Sprint("nofile ", files.Max))
		}
		text, args = deploy.Nginx, []string{"-p", filepath.Dir(file), "-e", "stderr", "-g", "daemon off;", "-c", file}
	case "haproxy":
		changes = append(changes, "user haproxy", "", "group haproxy", "", ":443,:::443 v6only", s.Listen)
		if s.Cores > 0 {
			changes = append(changes, "global\n", fmt.Sprintf("global\n\tnbthread %d\n", s.Cores))
		}
		text, args = deploy.HAProxy, []string{"-db", "-f", file}
	default:
		return "", nil, fmt.Errorf("the proxy must be one of %s, and not %q", strings.Join(Programs, " and "), s.Program)
	}
	for i := 0; i < len(changes); i += 2 {
		if !strings.Contains(text, changes[i]) {
			return "", nil, fmt.Errorf("the configuration for %s no longer has %q", s.Program, changes[i])
		}
	}
	return strings.NewReplacer(changes...).Replace(text), args, nil
}

// A Proxy is a running one.
type Proxy struct {
	process *os.Process
	log     string
	exited  chan struct{}
}

// Start starts a proxy, and waits until it listens. The caller must Close it.
func Start(ctx context.Context, s Spec) (*Proxy, error) {
	var err error
	for _, path := range []*string{&s.Dir, &s.WebCertificate, &s.NodeCertificate} {
		if *path, err = filepath.Abs(*path); err != nil {
			return nil, err
		}
	}
	file := filepath.Join(s.Dir, s.Program+".conf")
	text, args, err := s.configure(file)
	if err != nil {
		return nil, err
	}
	program, err := Find(s.Program)
	if err = cmp.Or(err, os.MkdirAll(s.Dir, 0o700), os.WriteFile(file, []byte(text), 0o600)); err != nil {
		return nil, err
	}
	log, err := os.Create(filepath.Join(s.Dir, s.Program+".log"))
	if err != nil {
		return nil, err
	}
	defer log.Close()
	cmd := exec.Command(program, args...)
	cmd.Stdout, cmd.Stderr, cmd.SysProcAttr = log, log, childAttributes()
	if err := cmd.Start(); err != nil {
		return nil, err
	}
	p := &Proxy{process: cmd.Process, log: log.Name(), exited: make(chan struct{})}
	go func() {
		_ = cmd.Wait() // why it ended is in its log
		close(p.exited)
	}()
	for {
		if conn, err := net.Dial("tcp", s.Listen); err == nil {
			return p, conn.Close()
		}
		select {
		case <-p.exited:
			return nil, p.Err()
		case <-ctx.Done():
			p.Close()
			return nil, ctx.Err()
		case <-time.After(10 * time.Millisecond):
		}
	}
}

// Exited is closed once the proxy has ended.
func (p *Proxy) Exited() <-chan struct{} { return p.exited }

// Err is nil while the proxy runs, and afterwards has the end of its log.
func (p *Proxy) Err() error {
	select {
	case <-p.exited:
		log, _ := os.ReadFile(p.log)
		return errors.New("the proxy has stopped: " + string(bytes.TrimSpace(log[max(len(log)-1000, 0):])))
	default:
		return nil
	}
}

// CPU is what the proxy and its workers have used.
func (p *Proxy) CPU() time.Duration {
	cpu := usage.Of(p.process.Pid).CPU
	for _, worker := range usage.Children(p.process.Pid) {
		cpu += usage.Of(worker).CPU
	}
	return cpu
}

// Close ends the proxy and its connections.
func (p *Proxy) Close() {
	_ = p.process.Signal(syscall.SIGTERM) // fails only if it has ended
	<-p.exited
}
