# News that can wait

**Decided.** In a sliced stream, a piece gets an advert of its own only if the viewer may be the first to tell, and time or upload is short.
Other news rides, or goes with the next heartbeat. With 40 simulated loaders and ample upload, lone adverts fell from 97 a second to 31.
