// Package deploy lets the lab and the tests run the proxies' configurations that operators are given.
package deploy

import _ "embed"

// Nginx is nginx.conf.
//
//go:embed nginx.conf
var Nginx string

// HAProxy is haproxy.cfg.
//
//go:embed haproxy.cfg
var HAProxy string
