# Certificates by ACME, ordered in the background

**Decided.** A server that has a host name orders one ECDSA certificate with acmez, and proves the name by TLS-ALPN-01 on the port that it already serves.
So the authority comes through [the gate](public-port.md) like anyone else, port 80 stays shut, and no visitor's handshake waits for an order or causes one.
It renews when the authority advises (RFC 9773), or else with a third of the life left.

## The problem

The guide began with "you will need a certificate". Half of a visit at [kick-off](kick-off.md) is the chain, and an RSA one makes a visit a fifth dearer, so
the choice of key could not be left to chance, or to a visitor.

## Options

Sizes are real: what each library adds to a static program that only serves and fetches https, and how many modules come with it.

| library | MB | modules | |
| --- | --- | --- | --- |
| **acmez** | 1.5 | 4 | It only speaks the protocol, so the loop and the files are ours: about 300 lines. |
| autocert, at 3107f3b | 1.1 | 3 | It orders inside a handshake. Against Pebble, with a name that could not be proved, it placed no order until a stranger came, two for the first, and two more for one that offered only RSA. Each of those counts against the authority's limits. |
| CertMagic | 3.7 | 14 | Only measured for size. It is acmez with a loop, storage and a logger of its own. |

The chain served is the authority's first, though it may offer a shorter. A shorter one ends at a newer root, and a relay's viewers are televisions.
Pebble's chain was 1,520 bytes. No real authority's has been measured.

## What is left

- A flood from very many addresses could delay a renewal, since the authority has no lane of its own. There are weeks in which to try again.
- A server behind a proxy or a CDN that ends TLS cannot prove its name this way, and has no need to.
