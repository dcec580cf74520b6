# Two lost packets are not a dead host

**Problem.** With one packet in 20 lost and no host down, a fault test was once told "saved" with two copies on three hosts. Fetching one result over and over under that loss showed how: 6 of 125 fetches said
"2 copies", each with "cannot reach host h2". A store counted a peer as down if one connection took over 2 s. TCP has no round trip to go by at first, so it repeats a packet after 1 s and then 2 s more.

| option | |
|---|---|
| Wait longer, or dial a second time | Every command would pay that for a dead host, and three lost packets would do what two did. Not built |
| Several short dials in turn | A slow network or a busy host would answer none of them. Not built |
| Count the run's hosts as up | Does nothing for `fetch` or repair, and one may just have died. Not built |
| **A new connection every 200 ms, beside the earlier ones** | The first outcome wins. A dead host still costs 2 s, and a healthy one gets one connection. The failure detector's probes work the same way |

**After.** 0 of 182 fetches under the same loss had two copies, in the same 150 s.

A client judges hosts in the same way, so it shares this code (`cluster/transport/dialer.hh`). That was not measured under loss.
