// App is the least that an app does with package kit. It prints an address for any HLS player on this computer.
//
//	go run ./examples/app -share 'LINK'
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"os"
	"os/signal"

	"layermesh/kit"
)

// screen stands for the app's own display.
type screen struct{}

func (screen) OnStatus(s *kit.Status) {
	log.Printf("%s at %d kbit/s, %d bytes shared. %s", s.State, s.Kbps, s.SharedBytes, s.Message)
}

func main() {
	share := flag.Bool("share", false, "give video to other viewers")
	upload := flag.Int("upload-kbps", 0, "the most to upload")
	flag.Parse()

	session, err := kit.NewSession(flag.Arg(0))
	if err != nil {
		log.Fatal(err)
	}
	if err := session.SetUploadKbps(*upload); err != nil {
		log.Fatal(err)
	}
	session.SetConsent(*share) // an app asks its user
	session.SetListener(screen{})

	quit, cancel := signal.NotifyContext(context.Background(), os.Interrupt)
	defer cancel()
	address, err := session.Start()
	if err != nil {
		log.Fatal(err)
	}
	defer session.Stop()
	fmt.Println(address)
	<-quit.Done()
}
