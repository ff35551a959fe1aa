package main

import (
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/lanternfeed/ebb/internal/ops/trialca"
	"github.com/lanternfeed/ebb/transport"
)

type certsCmd struct {
	Dir   string           `arg:"" help:"Folder of the CA, made if need be. Each certificate gets a folder inside it."`
	Name  string           `and:"one" help:"Issue one certificate with this name, instead of the usual six."`
	Roles []transport.Role `and:"one" name:"role" enum:"client,gate,recorder,viewer,operator,server" help:"Its roles, from: ${enum}."`
	Hosts addrList         `name:"host" default:"localhost,127.0.0.1" help:"Names and addresses under which HTTP clients reach the holder (default ${default})."`
	Days  uint16           `default:"90" help:"How long the certificates last."`
}

// usualHolders is what a pilot needs.
var usualHolders = []trialca.Holder{
	{Name: "server", Roles: []transport.Role{transport.Server}},
	{Name: "client", Roles: []transport.Role{transport.Client, transport.Recorder}},
	{Name: "gate", Roles: []transport.Role{transport.Gate}},
	{Name: "recorder", Roles: []transport.Role{transport.Recorder}},
	{Name: "viewer", Roles: []transport.Role{transport.Viewer}},
	{Name: "operator", Roles: []transport.Role{transport.Operator}},
}

type issuedCert struct {
	Dir   string           `json:"dir"`
	Roles []transport.Role `json:"roles"`
}

func (c *certsCmd) Run(out *console) error {
	if c.Days == 0 {
		return badInput(errors.New("--days must be at least 1"))
	}
	holders := usualHolders
	if c.Name != "" {
		holders = []trialca.Holder{{Name: c.Name, Roles: c.Roles}}
	}
	ca, err := trialca.Open(c.Dir)
	if err != nil {
		return badInput(err)
	}
	var issued []issuedCert
	for _, holder := range holders {
		holder.Hosts, holder.Life = c.Hosts, time.Duration(c.Days)*24*time.Hour
		dir, err := ca.Issue(holder)
		if err != nil {
			return badInput(err)
		}
		issued = append(issued, issuedCert{dir, holder.Roles})
	}
	return out.print(issued, func(w io.Writer) {
		fmt.Fprintln(w, "USE WITH\tROLES")
		for _, cert := range issued {
			fmt.Fprintf(w, "--certs %s\t%v\n", cert.Dir, cert.Roles)
		}
	})
}
