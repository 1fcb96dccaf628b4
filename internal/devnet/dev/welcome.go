package dev

import (
	"fmt"
	"path/filepath"
	"strings"

	"harborline.example/tidewater/internal/devnet/demo"
)

// welcome prints what to try next, as commands that can be pasted.
func (o Options) welcome(c cluster) {
	near := c.Boxes[0]
	far := c.Boxes[len(c.Boxes)-1]
	text := `
Publish at one end of the line, and read at the other. Tidewater-Source says where the
bytes were: remote, site or box. Read it a few times, and they come closer, if they can:
  export TIDEWATER_DIR={dir} TIDEWATER_TOKEN={token}
  curl -X PUT -H "Authorization: Bearer $TIDEWATER_TOKEN" -d 'Ahoy' {near}/notes/hello.txt
  curl -i {far}/notes/hello.txt

Ask which boxes hold it, and why:
  {tidewater} where notes/hello.txt
  {tidewater} status
  {tidewater} top

Cut the far site off (it goes on serving what it has), then mend the line:
  {tidewater} dev cut --dir {dir} {site}
  {tidewater} dev heal --dir {dir}

Watch it all in the console: {console}
`
	if !o.Empty {
		text += `
The Harborline demo is running: a train calls at each site, and copies follow its riders.
  {tidewater} where ` + demo.TrainObject + `
Open it in a browser: {demo}/  (or {near}/` + demo.FrontPage + `)
`
	}
	text += "\nEvery box's addresses, process and log are in {cluster}. Ctrl-C stops the network.\n"
	fmt.Fprint(o.Out, strings.NewReplacer(
		"{tidewater}", o.Command, "{dir}", o.Dir, "{cluster}", filepath.Join(o.Dir, clusterFile),
		"{near}", near.URL, "{far}", far.URL, "{site}", far.Site,
		"{demo}", "http://"+demo.Host+near.URL[strings.LastIndexByte(near.URL, ':'):], "{token}", c.Token, "{console}", c.Console,
	).Replace(text))
}
