# What a process keeps

An independent review of 55a26c1 killed dealers, gateways and consoles, all in one way: a limit counted bytes on the wire, and the process kept what it had decoded.
The figures on this page are that review's, or those of a second review of the same commit. The cures have small regression tests, each seen to fail first. They were not measured again on real processes.

## Handshakes

Go parses a certificate of up to 256 KiB before anyone is authenticated. An empty URI in it takes two bytes to send and about 150 to keep, and 120 handshakes killed a dealer.
Nodes had since stopped asking for client certificates. That left whoever dials, and the client's hello, whose list of protocols grows eightfold.

A handshake now reads at most 4 KiB from a server and 8 KiB from a client. The review's trial cure had 4 KiB both ways, but a browser may have to send a post-quantum hello of about 2 KB twice.
Checking the certificate's size in `VerifyConnection` would come after it had been parsed.

- Between nodes the limit lasts until the introductions are over, since TLS buffers a handshake message at any time, and a stranger counts among the 1,024 handshakes until then.
- `net/http` does not say when a handshake is over. Doing it in the listener would hide new connections from the limit on their number. So a gateway lifts the limit in `VerifyConnection`,
  one message early. A stranger can still have it buffer 256 KiB there, but must send every byte. Browsers no longer resume sessions.

## Unknown fields, and a decoy

A console kept each second of a gateway's status for five minutes, and protobuf kept unknown fields inside it: 623 MB after 20 s. The Go client now discards them.

A batch was charged to its gateway's disk quota once, at a size that nobody had checked, so a small decoy with the same header made it free: 296 MiB against a quota of 64. A larger repeat now pays the difference.
