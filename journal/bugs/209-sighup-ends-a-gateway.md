# 209. SIGHUP ended a gateway, with no line in its log

**Status: fixed.**

**Found by.** A trial of the guides at 8315baf, as a new user would follow them.

Tools that renew certificates send SIGHUP. No process handled it, so a renewal stopped the gateway. A gateway now reads its certificate again, and keeps the old one if the files are bad. Nodes and the office log the signal and go on.

`TestAHangupReloadsTheCertificateAndEndsNoProcess`
