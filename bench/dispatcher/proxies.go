//go:build linux

package main

import (
	"fmt"
	"net"
	"os"
	"path/filepath"
)

// Both proxies end gRPC and balance it over the hosts, on one thread, with buffers that suit large bodies.

const nginxConfig = `daemon off; master_process off; pid nginx.pid; error_log stderr;
events { worker_connections 4096; }
http {
  access_log off;
  client_body_temp_path t; proxy_temp_path t; fastcgi_temp_path t; uwsgi_temp_path t; scgi_temp_path t;
  client_max_body_size 0; client_body_buffer_size 256k; http2_body_preread_size 256k;
  keepalive_requests 100000000; keepalive_timeout 10m; http2_max_concurrent_streams 1000;
  upstream hosts { least_conn; keepalive 512; keepalive_requests 100000000; keepalive_timeout 10m; %s }
  server { listen %s http2 %s; location / { grpc_buffer_size 64k; grpc_pass %s://hosts; } }
}
`

const nginxTLS = `ssl; ssl_protocols TLSv1.3; ssl_certificate both.pem; ssl_certificate_key both.pem;
  grpc_ssl_protocols TLSv1.3; grpc_ssl_certificate both.pem; grpc_ssl_certificate_key both.pem`

const haproxyConfig = `global
  nbthread 1
  maxconn 2000
  tune.bufsize 131072
  tune.h2.initial-window-size 4194304
  tune.h2.max-concurrent-streams 1000
  ssl-default-bind-ciphersuites TLS_AES_128_GCM_SHA256
  ssl-default-server-ciphersuites TLS_AES_128_GCM_SHA256
listen hosts
  mode http
  http-reuse always
  balance leastconn
  timeout client 10m
  timeout server 10m
  timeout connect 5s
  bind %s %s
  default-server pool-purge-delay 10m %[2]s
%s`

// startProxy starts nginx or haproxy, and returns its address.
func (r *rig) startProxy(way string, o *options, hosts []string) string {
	free := must(net.Listen("tcp", "127.0.0.1:0"))
	check(free.Close())
	var config, servers string
	addr, file, command := free.Addr().String(), filepath.Join(r.dir, way+".conf"), []string{way}
	if way == viaNginx {
		for _, host := range hosts {
			servers += "server " + host + "; "
		}
		if config = fmt.Sprintf(nginxConfig, servers, addr, "", "grpc"); o.TLS {
			config = fmt.Sprintf(nginxConfig, servers, addr, nginxTLS, "grpcs")
		}
		command = append(command, "-p", r.dir, "-c", file)
	} else {
		for i, host := range hosts {
			servers += fmt.Sprintf("  server s%d %s\n", i, host)
		}
		if config = fmt.Sprintf(haproxyConfig, addr, "proto h2", servers); o.TLS {
			config = fmt.Sprintf(haproxyConfig, addr, "ssl crt both.pem verify none alpn h2", servers)
		}
		command = append(command, "-f", file)
	}
	check(os.WriteFile(file, []byte(config), 0o600))
	r.hops[way] = []*process{r.start(o.RelayCores, nil, command...)}
	return addr
}
