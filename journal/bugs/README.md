# Bugs

Each entry says how one bug showed itself, what caused it, how it was fixed and which test shows it. An entry describes the code of its
day, and so does its line here. [The known issues](../../docs/known-issues.md) say which bugs are open today.

The design decisions are in [the journal](../README.md).

## Numbering and the disk

| bug | in short |
| --- | --- |
| [num-1](num-1.md) | A number was signed twice with the audience online. |
| [num-2](num-2.md) | An interrupted recovery began again at 1. |
| [num-3](num-3.md) | A refused standby silenced the encoder that had the receipt. |
| [num-4](num-4.md) | A restore in place was not noticed, and chmod was taken for one. |
| [num-5](num-5.md) | An old disk with no witness reuses numbers (partly open). |
| [num-6](num-6.md) | A lost disk let the format change. |
| [num-7](num-7.md) | `--new` began a used name again. |
| [num-8](num-8.md) | An acknowledged segment was lost with the disk (partly open). |
| [num-9](num-9.md) | A gap when the disk and the encoder are both lost (partly open). |
| [num-10](num-10.md) | A fast clock that was put right stopped the broadcast. |
| [num-11](num-11.md) | A restart after a step of the clock lost segments (partly open). |
| [num-14](num-14.md) | Two origins with one key and name both stayed on air (partly open). |
| [num-15](num-15.md) | A `--new` that failed to start changed the link. |
| [num-16](num-16.md) | A pause and two lost disks reused a number. |
| [num-17](num-17.md) | Two kinds of restored files passed for the original. |
| [num-18](num-18.md) | A changed bit in the record was believed. |
| [num-19](num-19.md) | A restart during a recovery forgot the format. |
| [num-20](num-20.md) | A number was saved and never announced. |
| [num-21](num-21.md) | A broadcast begun by accident cost the encoder its receipt. |
| [num-22](num-22.md) | Overdue segments queued ahead of live ones, and the origin said `on_air` (partly open). |
| [num-23](num-23.md) | A disk that stalled often, but not at every save, left viewers dark for good. |
| [num-24](num-24.md) | A save that failed half way used a number after a restart. A save now waits for two syncs in a row, not four. |
| [num-25](num-25.md) | A backup of hard links that was made read-only passed for the original. |
| [num-26](num-26.md) | A save that failed in its second step used a number after a restart (partly open). |
| [num-27](num-27.md) | A read-only backup of hard links, made after a crash, stopped every save. |
| [num-40](num-40.md) | A standby took the broadcast from an encoder that had never fallen silent. |
| [num-41](num-41.md) | An encoder that came back replayed what its standby had shown. |
| [num-42](num-42.md) | A broadcast that was recovered in a pause was forgotten at the next restart. |
| [num-43](num-43.md) | After a lost disk, a backlog that nobody wanted kept a standby out, and viewers dark. |
| [num-44](num-44.md) | After another encoder's turn, an outage's segments were dropped. |
| [num-85](num-85.md) | A crash just after a backup of hard links left a gap. |
| [num-86](num-86.md) | After a turn of release 0.1, a restore in place passed for the original. |
| [num-87](num-87.md) | A second restore, by hard links, can pass for the original. |
| [ops-11](ops-11.md) | An upgrade between two builds of 0.2 left a gap. |
| [feed-5](feed-5.md) | Segments of another length were accepted. |
| [feed-6](feed-6.md) | An encoder that stopped while early left the origin failing. |
| [feed-7](feed-7.md) | A held-up request or a stall left the broadcast behind live. |
| [lim-14](lim-14.md) | A restore onto a slow clock reused numbers. |
| [new-9](new-9.md) | `--new` on a blank machine began a used name. |

## Files and the feed

| bug | in short |
| --- | --- |
| [file-1](file-1.md) | `watch -o` emptied an earlier recording. |
| [file-2](file-2.md) | `encode --preview` destroyed its own input. |
| [file-3](file-3.md) | `--out` deleted files that no run wrote. |
| [ops-13](ops-13.md) | `--out` replaced a record's scenario that had been edited. |
| [ops-14](ops-14.md) | A dashboard with the token in its address said that the origin was not answering. |
| [ops-40](ops-40.md) | The first of two lone trackers started as the second. |
| [file-4](file-4.md) | `player DIR` overwrote a site's front page. |
| [feed-1](feed-1.md) | One lost packet put the sound behind for good. |
| [feed-2](feed-2.md) | Sound that changed its format, or paused, was lost. |
| [feed-3](feed-3.md) | One silent connection held the listener. |
| [feed-4](feed-4.md) | An ffmpeg that hung was never replaced. |
| [feed-8](feed-8.md) | A killed encoder's ffmpeg kept the port. |
| [feed-9](feed-9.md) | A false warning at each return of the feed. |
| [feed-10](feed-10.md) | One picture from the future stopped the rest. |
| [feed-11](feed-11.md) | A looped transport stream lost its start. |
| [feed-12](feed-12.md) | Captions came before their pictures. |
| [feed-13](feed-13.md) | A healthy playlist was broadcast in scraps, and later twice. |
| [feed-14](feed-14.md) | A pause ended the encoding of a file. |
| [feed-15](feed-15.md) | Short segments were dropped at the end of a file. |
| [feed-16](feed-16.md) | A sound track that was empty, or began late, stopped the picture. |
| [feed-17](feed-17.md) | A long still in a file ended the broadcast. |
| [feed-18](feed-18.md) | A change of codec lost the sound. |
| [feed-19](feed-19.md) | A feed that began at one picture a second stayed so. |
| [feed-20](feed-20.md) | A playlist that had once fallen behind lost half its video from then on. |
| [feed-21](feed-21.md) | Late sound was lost for good, and bad sound took the picture with it. |
| [feed-22](feed-22.md) | A film on the web with a live feed's ending went by in scraps. |
| [feed-23](feed-23.md) | A playlist of MP4 segments lost much of its sound (partly open). |
| [feed-24](feed-24.md) | The reason why an input could not be read was hidden. |
| [feed-25](feed-25.md) | A second gap in a playlist's sound stopped its pictures. |
| [feed-26](feed-26.md) | Gaps in a separate playlist of sound cost pictures (open). |
| [feed-27](feed-27.md) | Over RTMP, a track that began late was missed. |
| [feed-28](feed-28.md) | A live slate was passed over as a repeat. |
| [feed-29](feed-29.md) | A hiccup took a live feed on the web off air. |
| [feed-30](feed-30.md) | A test of late sound measured the machine. |
| [feed-31](feed-31.md) | Coded pictures were played as sound. |
| [feed-32](feed-32.md) | A file's last sound before a gap could be lost. |
| [feed-80](feed-80.md) | Tests of playlists ran out of time on starved cores. |
| [feed-81](feed-81.md) | A few seconds of 503 ended a finished playlist for good. |
| [feed-82](feed-82.md) | A film with no usual ending was broadcast again and again. |
| [feed-83](feed-83.md) | One damaged segment had the rest of a finished playlist broadcast twice. |
| [feed-84](feed-84.md) | When a device's feed dropped, the encoder exited without a word. |
| [feed-85](feed-85.md) | A change in the pictures' track lost them. |
| [feed-86](feed-86.md) | The fixes to feed-81 to feed-83 stopped feeds that had worked. |
| [feed-100](feed-100.md) | `encode` waited for ever on its standard input. |
| [watch-1](watch-1.md) | `watch` reported as played what it never wrote. |
| [watch-2](watch-2.md) | `watch` exited at an empty layer, and after a long sleep. |
| [watch-3](watch-3.md) | A paused player was given a large segment late, and held up every report (partly open). |
| [watch-4](watch-4.md) | The census counted a viewer as playing while its player took nothing. |
| [watch-5](watch-5.md) | A player that read only as fast as it played was said to skip every large segment. |
| [watch-6](watch-6.md) | `watch` blamed the link for a bad certificate. |
| [watch-7](watch-7.md) | A segment was reported as played, and its end was never written. |
| [watch-80](watch-80.md) | A recording's slow disk made `watch --hls` play late. |
| [sec-1](sec-1.md) | A stranger on the feed's port was broadcast. |
| [sec-18](sec-18.md) | Secrets showed in `ps` and in the log. |
| [watch-hls](watch-hls.md) | Any web page could read `watch --hls`. |
| [num-13](num-13.md) | `keygen` did not sync the key's folder. |
| [ops-6](ops-6.md) | `ticket --check ""` signed a token. |
| [feed-200](feed-200.md) | One stale copy of a playlist made up to 8 s go out again. |
| [feed-201](feed-201.md) | Passthrough damaged a picture that spanned two PES packets. |
| [feed-202](feed-202.md) | Passthrough lost AAC that straddled PES packets. |
| [feed-203](feed-203.md) | A splice was lost if announced again, or went with an earlier clip. |
| [feed-204](feed-204.md) | A cancelled splice was sent. |
| [feed-205](feed-205.md) | A splice in MP4 segments came three times if repeated, and never if late. |
| [feed-206](feed-206.md) | A sender that restarted at another size lost all later captions. |
| [feed-207](feed-207.md) | A recording played a later match's sound at the first one's sample rate. |
| [feed-208](feed-208.md) | Cookies and headers went to any host that a playlist named. |
| [feed-209](feed-209.md) | Cable's subtitles silenced a broadcast, and its MPEG-2 was refused. |
| [feed-210](feed-210.md) | A plain AES-128 key beside another format was refused as DRM. |
| [feed-211](feed-211.md) | Passthrough lost a second of sound after a discontinuity. |
| [feed-212](feed-212.md) | The wrap of a transport stream's clock changed what came out. |
| [feed-213](feed-213.md) | If only the sound's clock jumped, the sound was lost. |
| [feed-214](feed-214.md) | A recording had more pictures than watch reported, after a failed write. |
| [feed-215](feed-215.md) | An outage of its server ended a film, or cost its sound. |
| [feed-216](feed-216.md) | A killed or hung decoder lost the rest of a film. |
| [feed-217](feed-217.md) | The HLS address of watch ran two matches together, and played in any page's video element. |
| [feed-218](feed-218.md) | A standby on a live playlist repeated or dropped seconds. |
| [feed-219](feed-219.md) | An encoder that started between matches changed the ladder unasked. |
| [feed-220](feed-220.md) | Watch left video from a CDN out of what it had received. |
| [feed-221](feed-221.md) | With ffmpeg 5.1, pictures in PES packets of a few bytes can lose a frame. |
| [feed-222](feed-222.md) | Chromium stops playing a recording where its sample rate changes (open). |
| [feed-223](feed-223.md) | A gap in the pictures put the sound seconds out, for good. |
| [feed-224](feed-224.md) | An old copy of a playlist went on air if it was finished, or came twice. |
| [feed-225](feed-225.md) | A packager that began the same film again was taken for a mirror that lags. |
| [feed-226](feed-226.md) | An old playlist goes on air if a cache serves it six times in a row (open). |
| [feed-227](feed-227.md) | A film goes on in silence if its sound's decoder hangs (open). |
| [feed-228](feed-228.md) | Part of a film is lost when an ffmpeg that encodes hangs (open). |
| [feed-229](feed-229.md) | Up to 30 s of a film that is begun again are skipped if the restart is seen late (open). |
| [feed-230](feed-230.md) | A live feed stayed silent if its sound's decoder hung. |
| [feed-231](feed-231.md) | Live DASH dropped out without a timeline, and repeated WebM after a break. |
| [feed-232](feed-232.md) | A change of codec was not followed in FLV from a file, a pipe or the web. |
| [feed-233](feed-233.md) | A short outage of its server cost a live playlist segments that were still there. |
| [feed-235](feed-235.md) | A change of codec is not followed in a file that is opened with `-ss` (open). |
| [feed-236](feed-236.md) | Passthrough refuses a ladder whose only sound is HE-AAC (open). |
| [feed-237](feed-237.md) | An encoder that started on a playlist left from a sound check aired its last segments. |
| [feed-238](feed-238.md) | The last second before a playlist stopped was kept, and opened the next match. |
| [feed-239](feed-239.md) | After an outage of a live playlist, the broadcast stayed that far behind for good. |
| [feed-240](feed-240.md) | The dashboard was green while viewers waited out a restart of the encoder. |
| [feed-241](feed-241.md) | `doctor` passed three broken set-ups, and failed one that works. |
| [feed-242](feed-242.md) | Without sudo, a sound data folder was called damaged. |
| [feed-243](feed-243.md) | The mends to the feed broke four ordinary sources. |
| [feed-250](feed-250.md) | Passthrough stayed behind after an outage, and lost each burst of a cached list. |
| [feed-251](feed-251.md) | A standby that was ahead of the other encoder dropped its lead at a take-over. |
| [feed-252](feed-252.md) | UDP mixed in other groups and other senders, and `localaddr` lost timed data. |
| [feed-253](feed-253.md) | A live feed on the same machine did not outlive its decoder or its packager. |
| [feed-254](feed-254.md) | A break in a playlist never ended, and some text was lost from date ranges. |
| [feed-255](feed-255.md) | Passthrough never read its master playlist again. |
| [feed-256](feed-256.md) | Ordinary sources were refused, silent or miscoloured. |
| [feed-257](feed-257.md) | Take-overs added up to a longer delay. |
| [feed-258](feed-258.md) | Every `match start` raised two false alarms. |
| [feed-259](feed-259.md) | A film was played again whenever another mirror answered. |
| [feed-260](feed-260.md) | The encoder exited if an ffmpeg that encodes was killed. |

## Time, skips and states

| bug | in short |
| --- | --- |
| [time-1](time-1.md) | A lone tracker gave the wrong time. |
| [time-2](time-2.md) | A step of the origin's clock made every picture late. |
| [time-3](time-3.md) | A viewer with no word reported its skips late. |
| [time-4](time-4.md) | A congested viewer skipped video that had not been made. |
| [time-5](time-5.md) | A step of a browser's own clock ended its picture. |
| [time-6](time-6.md) | No picture far from a tracker, or long after losing it. |
| [time-7](time-7.md) | The last of a queue stayed queued for ever. |
| [time-8](time-8.md) | A segment could be played 80 ms after it was due. |
| [time-9](time-9.md) | Viewers were told what was not so. |
| [time-10](time-10.md) | Dead trackers let word of a pause go stale, though one answered. |
| [time-11](time-11.md) | An encoder that fell behind sent the audience to the trackers. |
| [time-12](time-12.md) | A relay that was behind told of a pause. A viewer in its queue flickered to `no_signal`. |
| [time-13](time-13.md) | A tracker that had lost the origin kept deadlines from being reported. |
| [time-14](time-14.md) | A viewer with no parent flickered to `no_signal` while the origin was dead. |
| [time-15](time-15.md) | A firewall's reset hid deadlines. |
| [time-16](time-16.md) | Viewers reported missed deadlines while they said `off_air`. |
| [time-17](time-17.md) | Behind a proxy, a tracker still took a reset for the origin's end. |
| [time-30](time-30.md) | A viewer that had waited for the processor held its reports back further. |
| [time-70](time-70.md) | After a cut that hid two pauses, a skip was reported late. |
| [time-80](time-80.md) | Viewers who are cut off together in a pause reported late. |
| [num-12](num-12.md) | A jump in the numbers threw away segments that were not yet due. |
| [ops-3](ops-3.md) | The score took two short dark runs for one. |
| [test-1](test-1.md) | The test of skips on a slow link was never run. |

## The screen

| bug | in short |
| --- | --- |
| [screen-1](screen-1.md) | The page holds its video to each segment's due time. |
| [screen-2](screen-2.md) | After a skip it resumes with a seek. |
| [screen-3](screen-3.md) | A segment whose time is over is dropped, even if the video never opened. |
| [screen-4](screen-4.md) | Played means shown, and a refused layer falls back to the base. |
| [screen-5](screen-5.md) | Mobile data and a stop outrank what was agreed before. |
| [screen-6](screen-6.md) | A request for a ticket has a time limit. |
| [screen-7](screen-7.md) | Long segments, old captions and removed players. |
| [screen-8](screen-8.md) | The time that a busy tab takes to hand a segment over is counted. |
| [screen-9](screen-9.md) | What the page learnt in a bad spell cannot keep it from trying again. |
| [screen-10](screen-10.md) | A computer that is slow to seek or to start its sound is handed its segments sooner. |
| [screen-11](screen-11.md) | A busy tab drops what it cannot show in time, and so keeps a little earlier. |
| [screen-12](screen-12.md) | A seek that has taken too long is called off. |
| [screen-13](screen-13.md) | The test of a cut download has a browser of its own. |
| [screen-14](screen-14.md) | A video that waits out a break moves on when a segment comes too late to show. |
| [screen-15](screen-15.md) | A still that would be over a segment early is cued later, or hidden. |
| [screen-16](screen-16.md) | A top layer with no video no longer blanks the page. |
| [screen-20](screen-20.md) | A caption outstayed its feed. |
| [screen-21](screen-21.md) | A site could seek back to a late picture. |
| [screen-22](screen-22.md) | The page could still run on into the segment after a skip. |
| [screen-30](screen-30.md) | A key that scrolls the page could turn a refusal into sharing. |
| [screen-31](screen-31.md) | A break in the player's download stopped the page for good. |
| [screen-32](screen-32.md) | A frozen or damaged download of the player left the page without a picture for good. |
| [screen-33](screen-33.md) | A tab at a relay counted an eighth of what it sent. |
| [screen-50](screen-50.md) | After one frozen download of the player, a broken one never went on where it stopped. |
| [screen-51](screen-51.md) | A busy page ran on across a skip, over a short segment early. |
| [screen-80](screen-80.md) | A test of the screen took a slow computer's lead for a missing report. |
| [sec-6](sec-6.md) | A television's token goes only where the origin vouches for. |
| [test-4](test-4.md) | The soak runs again. |
| [test-5](test-5.md) | Room under the page's limit of size. |
| [K49](K49.md) | A tab keeps to a small upload limit by taking fewer layers, and below the base's own cost by leaving. |
| [K50](K50.md) | A tab that does not share is no longer asked to, over and over. Open: on a very thin stream it still sends over a tenth of what it receives. |
| [screen-200](screen-200.md) | Pressing play in an outage threw away the paused video. |
| [screen-201](screen-201.md) | One wrong bit in a CDN's reach stopped rewinding. |
| [screen-202](screen-202.md) | A replay left out good segments. |
| [screen-203](screen-203.md) | Rewinding went into the match before. |
| [screen-204](screen-204.md) | The quick start failed at kick-off, or flooded a stale cache. |
| [screen-205](screen-205.md) | A download that broke off twice stopped the page. |
| [screen-206](screen-206.md) | One wrong relay outvoted the origin's time. |
| [screen-207](screen-207.md) | A base was fetched twice as the peer took over from the quick start. |
| [screen-300](screen-300.md) | Renaming a match on the dashboard moved its start. |
| [screen-301](screen-301.md) | An order to a frozen origin had no answer, and later ones were dropped. |
| [screen-302](screen-302.md) | The dashboard's refusals named a number that its list lacked, and stayed after Discard. |
| [screen-303](screen-303.md) | A pause lost video with no word, and its time stuck. |
| [screen-304](screen-304.md) | A viewer who was behind had the live match's title, state and delay. |
| [screen-305](screen-305.md) | The timeline said Live off air, and the tab's title was an internal name. |
| [screen-306](screen-306.md) | A tap or a double click pressed a control that had not been seen. |
| [screen-307](screen-307.md) | Small screens hid the question, the title and the closing message. |
| [screen-308](screen-308.md) | Going back to live after a rest reported a segment twice. |
| [screen-309](screen-309.md) | Mobile data got the top layer, and the version for televisions ignored the cap. |
| [screen-310](screen-310.md) | Timed data fired twice after a pause, or for a picture that was never shown. |
| [screen-311](screen-311.md) | A resting player with no picture said that it was playing. |
| [screen-312](screen-312.md) | A player could start two peers. |
| [screen-313](screen-313.md) | The page refused a bare address with a parameter that ends in key. |
| [screen-314](screen-314.md) | The page's figures left out the CDN, and took a relay for viewers. |
| [screen-315](screen-315.md) | Restarting the only encoder was reported as a standby's take-over. |
| [screen-208](screen-208.md) | A page that had rested never played the next broadcast. |
| [screen-320](screen-320.md) | An old link sent a television's token to a retired relay. |
| [screen-321](screen-321.md) | A replay showed nothing if the decoder refused an upper layer. |
| [screen-322](screen-322.md) | A page asked for ever for a short file that had no length. |
| [screen-323](screen-323.md) | A cache's wrong 404 costs a replay a segment while the relay is down. |
| [screen-330](screen-330.md) | A site's refusal was ignored if it repeated its first answer. |
| [screen-331](screen-331.md) | A paused page never rested between matches. |
| [screen-332](screen-332.md) | A page at the bare address stayed dark once another broadcast had begun. |
| [screen-333](screen-333.md) | A tab that served about a hundred children dropped segments. |
| [screen-334](screen-334.md) | The page squeezed passed-through video whose pixels are not square. |
| [screen-335](screen-335.md) | Viewers with neighbours were never told that their link was out of date. |
| [screen-340](screen-340.md) | A repeated segment was logged as a take-over. |

## Relays, HLS and the operator's answers

| bug | in short |
| --- | --- |
| [relay-1](relay-1.md) | Viewers behind one firewall took each other for the mesh. |
| [relay-2](relay-2.md) | Relays contradicted each other's playlists. |
| [relay-3](relay-3.md) | A relay with manifests and no video said that it was well. |
| [relay-4](relay-4.md) | A silent relay, or a dead socket, cost segments. |
| [relay-5](relay-5.md) | HLS times jumped, unmarked, at a change of frame rate. |
| [relay-6](relay-6.md) | With a long delay, a relay hung up on its children at each pause. |
| [relay-7](relay-7.md) | A viewer at a relay was slow to come back after a long outage. |
| [relay-8](relay-8.md) | A viewer in a relay's queue skipped two before it said so. |
| [relay-9](relay-9.md) | A short silence cost a viewer its place at a full relay. |
| [relay-10](relay-10.md) | Through a proxy, a segment that every relay missed could not be fetched. |
| [relay-11](relay-11.md) | An outage of the origin cost a full relay's viewers their places. |
| [relay-12](relay-12.md) | Behind nginx, the last resort stalled a crowd or went in circles. |
| [relay-13](relay-13.md) | A relay gave up places for children who were fed by the mesh, or cut off. |
| [relay-14](relay-14.md) | A newcomer to a full relay had too little in hand for a short freeze. |
| [relay-15](relay-15.md) | A television lost the last segments before a jump in the numbers. |
| [relay-16](relay-16.md) | A segment that was handed over again did not reach a relay's viewers. |
| [relay-17](relay-17.md) | Viewers who were cut off could still pass for a strain. |
| [relay-20](relay-20.md) | With tickets, an outage of the origin stopped televisions behind a cache. |
| [relay-21](relay-21.md) | After a lost disk, a relay's viewers skipped segments that they held. |
| [relay-30](relay-30.md) | A viewer in the only relay's queue never found a server that was added behind its name. |
| [relay-31](relay-31.md) | The dashboard counted only one of the servers behind a relay's name. |
| [relay-32](relay-32.md) | A queued viewer lost its turn whenever it dialled again. |
| [relay-33](relay-33.md) | The origin now and then counted viewers who were in a relay's queue. |
| [relay-34](relay-34.md) | The base on time left out viewers at relays. |
| [relay-35](relay-35.md) | When one server behind a relay's name lost its power, its viewers went dark. |
| [relay-36](relay-36.md) | Chromium's own HLS player gave up after skips, and still does if a reload is held up (open in part). |
| [relay-37](relay-37.md) | Behind nginx, a playlist stood still until the skips had left it. |
| [relay-50](relay-50.md) | Viewers went back again and again to a frozen server behind a relay's name. |
| [relay-51](relay-51.md) | The dashboard counted a restarted relay's viewers twice. |
| [relay-52](relay-52.md) | A relay put a viewer out for another whose own download was a little too slow. |
| [relay-53](relay-53.md) | Behind one name, a relay's hiccup cost its viewers their places. |
| [relay-54](relay-54.md) | After an outage, viewers queued at a full relay while another had room. |
| [relay-85](relay-85.md) | The end of a pause sent well-fed viewers to the relays. |
| [relay-100](relay-100.md) | After an outage, a full relay answered new connections late. |
| [relay-101](relay-101.md) | Under a flood, a full relay's viewers missed the base after an outage. |
| [ops-1](ops-1.md) | The doctor passed set-ups that did not work. |
| [ops-2](ops-2.md) | The dashboard overstated what was saved, and left out viewers at relays. |
| [ops-4](ops-4.md) | The program called itself 0.1.0, which it cannot talk to. |
| [ops-5](ops-5.md) | A certificate could expire with no order placed. |
| [ops-7](ops-7.md) | The audience was counted too low after the origin and a tracker restarted. |
| [ops-8](ops-8.md) | The status said `no_feed` just after the feed had resumed. |
| [ops-9](ops-9.md) | A link that had never been fed was stuck once its folder was moved. |
| [ops-10](ops-10.md) | The doctor passed an origin that could not start or broadcast. |
| [ops-12](ops-12.md) | The guide let the last broadcast's encoder fix the next one's ladder. |
| [ops-30](ops-30.md) | A renewal whose chain was cut short replaced a good certificate. |
| [ops-50](ops-50.md) | The guide's alerts were silent when the origin was dead. |
| [ops-51](ops-51.md) | `doctor` passed an origin that could not start again, and hung with the disk. |
| [ops-52](ops-52.md) | `doctor` passed a certificate that the origin could not reach, and failed an origin that root ran. |
| [ops-80](ops-80.md) | `doctor` passed a disk that was too small for the broadcast. |
| [ops-81](ops-81.md) | `doctor`'s remedies ended in a pass for an origin that could not start. |
| [ops-82](ops-82.md) | With the package, the guide's advice turned receipts off. |
| [ops-100](ops-100.md) | After a restore the origin said `on_air` while it refused every new segment. |
| [sec-10](sec-10.md) | Strangers got past a CDN, and one address held a relay's places or queue. |
| [sec-17](sec-17.md) | A relay checked forged notices without end. |
| [K28](K28.md) | A relay that overstated its upload cost its viewers segments. |
| [K29](K29.md) | A relay skipped when a crowd arrived. |
| [K51](K51.md) | Made-up viewers could outvote real ones in the census (partly open). |
| [K42](K42.md) | Open in part: many addresses can take a relay's places. |
| [K48](K48.md) | Relays could disagree about where a change of frame rate falls. |
| [relay-200](relay-200.md) | A relay that was cut off between matches ended the next one. |
| [relay-201](relay-201.md) | A relay that was frozen ended a match ten segments early. |
| [relay-202](relay-202.md) | A restarted relay denied archived video. |
| [relay-203](relay-203.md) | A relay kept and served a member's damaged video. |
| [relay-204](relay-204.md) | Four viewers who rewound blacked out the CDN. |
| [relay-205](relay-205.md) | A stale cache kept viewers from a relay that was well. |
| [relay-206](relay-206.md) | A lone tracker could get the paid video. |
| [relay-207](relay-207.md) | With `own_tracker = false`, a relay never found the origin. |
| [relay-208](relay-208.md) | A relay was lost at its first restart after every member had been replaced. |
| [relay-209](relay-209.md) | An expired ticket opened the next match. |
| [relay-210](relay-210.md) | A viewer that had reached only a relay never renewed its ticket. |
| [relay-211](relay-211.md) | One tracker's refusal set the clock by which tickets are judged. |
| [relay-212](relay-212.md) | A relay dropped an open break from its playlists. |
| [relay-213](relay-213.md) | A relay's playlists stood still after a restored origin used numbers again. |
| [relay-214](relay-214.md) | `watch --download-mbps` was not kept at a relay. |
| [relay-215](relay-215.md) | A CDN that added 2 s cost its viewers half their segments. |
| [relay-216](relay-216.md) | A relay that cannot fetch a match's missed end never ends its playlist. |
| [relay-217](relay-217.md) | A relay that starts during a break does not list it. |
| [relay-220](relay-220.md) | A relay that lost the origin served the rehearsal. |
| [relay-221](relay-221.md) | A relay that is not listed cannot find an origin that has no tracker. |
| [relay-222](relay-222.md) | A relay that woke from a freeze could end the next match. |
| [ops-101](ops-101.md) | The doctor missed a shut UDP port beside a relay. |
| [ops-102](ops-102.md) | The doctor passed a CDN that served nothing. |
| [ops-103](ops-103.md) | The doctor passed an exported page that lacked its WebAssembly. |
| [relay-104](relay-104.md) | A rush at a relay with a small link made its first viewers skip (partly open). |
| [relay-230](relay-230.md) | A number that is used twice in one run gives an HLS address two contents. |
| [relay-231](relay-231.md) | A relay under a path gave televisions 404 in an outage. |
| [relay-232](relay-232.md) | Older video was denied after a pause, or by a member that had been away. |
| [relay-233](relay-233.md) | Idle strangers kept a household's second viewer out of a relay. |
| [relay-234](relay-234.md) | A member that had been away gave an old newest segment, and a wrong audience. |
| [relay-235](relay-235.md) | After an empty false start, a restarted relay never ended its playlist. |

## Strangers on the network

| bug | in short |
| --- | --- |
| [test-2](test-2.md) | An attacker in a test had too little time on a busy machine. |
| [sec-2](sec-2.md) | One computer ended the broadcast with 87 kbit/s of Offers. |
| [sec-3](sec-3.md) | 3 Mbps of SCTP heartbeats stopped an origin's seeding. |
| [sec-4](sec-4.md) | 49 MB of traffic made an origin hold 600 MB. |
| [sec-4, later](sec-4-honest.md) | The limit on what a connection holds could end an honest one. |
| [sec-7](sec-7.md) | A false tracker could borrow a viewer's ticket, or the origin's proof. |
| [sec-8](sec-8.md) | Any listed tracker set the origin's clock for tickets. |
| [sec-11](sec-11-network.md) | Unused connections, a gate's queue and a handshake were kept for ever. |
| [sec-12](sec-12.md) | A stranger could stall two others' connection, or end their dial. |
| [K43](K43.md) | Cheap floods of the origin (partly open). |
| [K44](K44.md) | Any node was a reflector (partly open). |
| [K45](K45-proxy.md) | A proxy on the origin's machine opened the dashboard to everyone. |
| [K46](K46.md) | One television's token admitted any number of players. |
| [sec-85](sec-85.md) | A good ticket was refused for the type of a claim that nobody reads. |
| [lim-29](lim-29.md) | Sharing went on after a move to mobile data. |
| [lim-34](lim-34.md) | Viewers who shared an address lost their places at a full relay (partly open). |
| [new-14](new-14.md) | An older segment's address outlasted its ticket. |
| [new-15](new-15.md) | Other users could fetch the encoder's input (open but on Linux). |
| [new-16](new-16.md) | A retired member keeps the key and the tokens (open). |
| [new-24](new-24.md) | Replays shut live viewers out of a capped CDN. |
| [new-25](new-25.md) | Made-up viewers lowered a capped CDN's allowance (partly open). |
| [new-26](new-26.md) | A flood of the admin port kept a new encoder out. |
| [sec-200](sec-200.md) | Passes for older video opened the start of the next match. |
| [sec-201](sec-201.md) | A retired relay kept the secrets of paid video. |
| [sec-202](sec-202.md) | A restore brought back a retired relay. |
| [sec-203](sec-203.md) | One machine's missing setting gave paid video away. |
| [sec-204](sec-204.md) | A redirect told viewers the CDN's secret path. |
| [sec-205](sec-205.md) | A relay's /healthz gave an unlisted broadcast away. |
| [sec-206](sec-206.md) | Replays starved a television, and took live viewers' places. |
| [sec-207](sec-207.md) | Resent video was charged to the page. |
| [sec-208](sec-208.md) | A rolling restart blacked out the guide's nginx. |
| [sec-209](sec-209.md) | Import refused the secrets of a folder with a long history. |
| [sec-210](sec-210.md) | A page rewound with a ticket that had expired. |
| [sec-211](sec-211.md) | A member with no archive denied video that the others had. |
| [sec-212](sec-212.md) | A few viewers at a capped CDN are let in and out (open). |
| [new-23](new-23.md) | Liars can surround a viewer in a tight mesh (open). |
| [sec-220](sec-220.md) | A group that lost every disk listed a retired relay again. |
| [sec-221](sec-221.md) | A lost disk dropped the servers that commands had added. |
| [sec-222](sec-222.md) | With tickets, a relay refused televisions unless it was given a secret. |
| [lim-16](lim-16.md) | A large audience is dark after the origin has guessed the time. |
| [lim-17](lim-17.md) | One wrong tracker sets a newcomer's time. |
| [lim-19](lim-19.md) | Five hours with no tracker end the picture. |

## Hostile neighbours

| bug | in short |
| --- | --- |
| [sec-5](sec-5.md) | One parent that refused one block took the picture. |
| [sec-9](sec-9.md) | False Needs kept the base from the origin's honest children. |
| [sec-11](sec-11.md) | A parent drew Dismisses without end. |
| [sec-13](sec-13.md) | A parent wiped its record by leaving, and sat on manifests. |
| [sec-14](sec-14.md) | One machine's decoys kept newcomers dark. |
| [sec-15](sec-15.md) | Idle children, and false claims of need, took the picture. |
| [sec-16](sec-16.md) | One source stopped the seeding, the contacts or the referrals. |
| [sec-34](sec-34.md) | Liars who came first held the origin's places. |
| [sec-35](sec-35.md) | Many that served a little surrounded a viewer. |
| [sec-39](sec-39.md) | Liars can set a viewer's reading of the supply. |
| [sec-40](sec-40.md) | Parents that all withheld manifests at once cost segments. |
| [sec-41](sec-41.md) | Thousands of networks can fill a tracker. |
| [sec-42](sec-42.md) | With the default settings, page loads took all of the origin's upload. |
| [sec-43](sec-43.md) | Scraps of the base kept an audience from a place at an origin that liars had filled. |
| [sec-44](sec-44.md) | ffmpeg's rarer options showed in `ps`. |
| [sec-60](sec-60.md) | A burst of idle connections had the page refused. |
| [sec-61](sec-61.md) | Liars could keep an outage's whole backlog from the audience. |
| [sec-62](sec-62.md) | Liars who sat out a freeze of the origin took the picture. Partly open: a long freeze still costs a few segments. |
| [K19](K19.md) | An opening rush went back for more than the mesh could carry. |

## The base

| bug | in short |
| --- | --- |
| [base-1](base-1.md) | Fixed. The base is never held back to drain a queue, and time-outs and windows follow the way down. |
| [base-2](base-2.md) | For real links, see [base-60](base-60.md). A narrow download keeps few parents, asks for no second copies, takes no handshakes while it is full, and counts manifests at their real length. |
| [base-3](base-3.md) | Fixed. A needy child is taken at the cost of upper layers. |
| [base-4](base-4.md) | Fixed. The base ranks ahead of upper layers. |
| [base-5](base-5.md) | Fixed. Those who are watching outwait a crowd. |
| [base-6](base-6.md) | Admission no longer collapses when upload is barely enough. **Open:** some get a picture and lose it. Some are still queued under 1.40 (K14). |
| [base-7](base-7.md) | **Open**, but far rarer. Nothing is sent behind a request that is stuck in the uplink. |
| [base-8](base-8.md) | Mostly fixed: a newcomer gets the base in hand first. **Open**, but halved, for uplinks of about 120 kbit/s. |
| [base-9](base-9.md) | **Open**, but smaller. A small origin's tracker is slow to let a crowd in. |
| [base-10](base-10.md) | **Partly open.** The base after an outage, or a mass departure. |
| [base-11](base-11.md) | **Partly open.** Quality stays low. It no longer swings under a small origin. |
| [base-12](base-12.md) | A busy viewer skipped what it held, and a newcomer made a false start. |
| [base-13](base-13.md) | Fixed. Two late bases tied for the top priority, and neither was finished. |
| [K15](K15.md) | **Partly open.** Random trials that still miss the base. |
| [K26](K26.md) | Among relays, a few newcomers waited long for a picture. |
| [base-14](base-14.md) | A viewer that shares nothing spent its allowance on layers that it never finished. |
| [base-15](base-15.md) | A few stayed queued for a minute while thousands came in. |
| [base-16](base-16.md) | A parent whose clock stood still kept its child at the base. |
| [base-17](base-17.md) | A newcomer was left `joining` for 7.5 s behind a crowded tracker. |
| [base-20](base-20.md) | An origin whose line fell well under `upload_mbps` flooded it. |
| [base-30](base-30.md) | A viewer whose address changed lost the picture for up to 20 s. |
| [base-40](base-40.md) | After an outage, an audience that did not share was queued. |
| [base-41](base-41.md) | A small origin sent a late block to everyone but the viewer who could spread it. |
| [base-42](base-42.md) | Two fast viewers among many slow ones were not counted in the supply. |
| [base-43](base-43.md) | A viewer waited for a block on parents that were too slow to send it. See [rushes-and-queues](../rushes-and-queues.md). |
| [base-60](base-60.md) | **Partly open.** On real links, a narrow download got little of the base. Its fix is superseded by [download-window](../download-window.md). |
| [base-61](base-61.md) | A fix to that took wide, far and lossy links for narrow ones, and was taken out. |
| [base-50](base-50.md) | The origin slowed down too far, and for too long. |
| [base-85](base-85.md) | **Open.** The origin takes a few narrow downloads for its own line, and starves them. |
| [base-86](base-86.md) | **Open.** The fix to base-60 can take a wide, very lossy link for a narrow one. |
| [base-90](base-90.md) | A visitor who was asked to wait for the page was never let in. |
| [base-91](base-91.md) | A viewer that lost its parents for seconds stayed in a full relay's queue, beside an idle origin. |
| [base-92](base-92.md) | A fix to that let the page flood a narrow line, and was taken out. |
| [base-100](base-100.md) | Newcomers miss what the origin's disk has damaged, though others hold it. |
| [base-110](base-110.md) | What the new mesh made worse for small audiences. [rushes-and-queues](../rushes-and-queues.md) has most of the fixes. |
| [base-70](base-70.md) | After an outage, a full mesh cost those who were there first their picture. Now those who bring least ask behind them. |
| [test-3](test-3.md) | Fixed. A full download is seen from its first late frame. |
| [test-6](test-6.md) | Fifteen checks that had been eased, and where each stands. |
| [test-7](test-7.md) | **Open.** Tests of the core fail on other seeds. Four faults are fixed; with luck, liars and jitter still pass some tests' limits, and one fault is left to sec-34. |
| [test-8](test-8.md) | Plans of the audit overwrote each other's tallies. |
| [test-9](test-9.md) | A test of the ingest raced with itself. |
| [base-200](base-200.md) | The origin took its children's narrow downloads for its own line. |
| [base-201](base-201.md) | Narrow downloads lost the base to their parents' bursts. |
| [base-202](base-202.md) | Viewers who share nothing came back late to a restarted origin. |
| [base-203](base-203.md) | A tight mesh collapsed at a delay of 2 s. |
| [base-204](base-204.md) | A stalled uplink piled up requests, whose answers overflowed the download. |
| [base-205](base-205.md) | An outage that takes most of the delay costs more than its own segments. |
| [base-206](base-206.md) | Liars at a small origin kept an audience from it, or took its upper layers. |
| [base-207](base-207.md) | Viewers who share nothing dialled each other without end. |
| [base-208](base-208.md) | Random loss costs a wide download more layers than it did (open). |
| [base-113](base-113.md) | An overfull mesh slowly fell behind, and then put out hundreds at once. |
| [base-300](base-300.md) | Viewers gave up a backlog that they had room to fetch. |
| [base-301](base-301.md) | An origin flooded its fallen line a second time. |
| [base-302](base-302.md) | A small origin never caught up after an outage. |
| [base-303](base-303.md) | A slow child gave up each handshake with an origin that was back. |
| [base-400](base-400.md) | Watchers gave up their places to a crowd that could never have had them. |
| [base-401](base-401.md) | A small, tight audience loses pictures soon after it arrives. |
| [base-410](base-410.md) | The score took a viewer that skipped for one that was queued. |
| [base-411](base-411.md) | Five viewers change quality every ten seconds (open). |

## The archive and summaries

| bug | in short |
| --- | --- |
| [archive-1](archive-1.md) | A full disk, an export or a longer `history_s` deleted recorded matches. |
| [archive-2](archive-2.md) | The ledger forgot segments that the archive had not copied. |
| [archive-3](archive-3.md) | Replacing each member in turn lost earlier broadcasts. |
| [archive-4](archive-4.md) | A blank member looked ready before it had the archive. |
| [archive-5](archive-5.md) | A damaged file was never replaced. |
| [archive-6](archive-6.md) | Damaged video was served to caches as immutable. |
| [archive-7](archive-7.md) | The limit deleted the wrong video, with no warning. |
| [archive-8](archive-8.md) | An export lost or mixed matches when the ledger's folder was deleted or stale. |
| [archive-9](archive-9.md) | A segment was acknowledged with its video on one disk of five. |
| [archive-10](archive-10.md) | A short export said "no holes". |
| [archive-11](archive-11.md) | A blank member said that the match's start did not exist. |
| [archive-12](archive-12.md) | Rewind reached a rehearsal from before `rewind_s`. |
| [archive-13](archive-13.md) | `export --from` cut the wrong part once a match's start was deleted. |
| [archive-14](archive-14.md) | An export misnamed holes, left some out, or stopped at one. |
| [archive-15](archive-15.md) | An export judged every match by the first one's ladder. |
| [archive-16](archive-16.md) | An export from a blank member ended with `EOF`. |
| [archive-17](archive-17.md) | `export` refused times that `match` accepted. |
| [archive-18](archive-18.md) | Refilling a blank member's archive cost viewers 40% of the picture. |
| [archive-19](archive-19.md) | An archive whose own disk hung lost video, with no warning. |
| [archive-20](archive-20.md) | A match that was resumed after a lost ledger exported only its second half. |
| [archive-21](archive-21.md) | After a full disk, the backlog kept the archive from ever resuming. |
| [archive-22](archive-22.md) | With under 1 GB free, every member that restarted stayed unready. |
| [archive-23](archive-23.md) | An export that was cut inside a pause was short, and said "no holes". |
| [archive-24](archive-24.md) | An earlier broadcast's backlog was never deleted. |
| [archive-25](archive-25.md) | The alarm outlasted a damaged file that had been put back. |
| [archive-26](archive-26.md) | A change of key silently stranded video that was waiting in the ledger. |
| [summary-1](summary-1.md) | A power cut emptied a summary's old minutes. |
| [summary-2](summary-2.md) | Reports that were answered just before a crash were lost. |
| [summary-3](summary-3.md) | Growing a group lost part of a minute. |
| [summary-4](summary-4.md) | A member never copied the summaries that it had missed. |
| [summary-5](summary-5.md) | A member with a failed disk, or a stopped one, gave a short summary as if it were whole. |
| [summary-6](summary-6.md) | Summaries went with the ledger, or passed to another match. |
| [summary-7](summary-7.md) | After a restore, a summary showed an outage of 25 s as none. |
| [summary-8](summary-8.md) | `saved_bytes_total` fell after a power cut or a full disk. |
| [summary-9](summary-9.md) | A minute is short if no one member heard all of it (open). |
| [summary-10](summary-10.md) | After going back to 0.3 and upgrading again, earlier summaries said that nobody had watched. |
| [summary-11](summary-11.md) | After a restore, a summary had half of the viewing and did not say so. |
| [archive-50](archive-50.md) | An export said "no holes" across a pause shorter than a segment. |
| [archive-51](archive-51.md) | An export said "no holes" though the feed was down at a match's start or end. |
| [summary-20](summary-20.md) | A member could be retired with minutes that no other had. |
| [summary-21](summary-21.md) | A standalone tracker swallowed an outage's reports. |
| [summary-22](summary-22.md) | Cutting off one member made every member's summary short. |
| [summary-40](summary-40.md) | An earlier broadcast was summed up as the current one, or as live. |
| [summary-41](summary-41.md) | A broadcast whose list of matches was lost was summed up by its first, with no word. |
| [summary-42](summary-42.md) | A match that 0.3 restored from a backup has a short summary with no doubt. |
| [archive-60](archive-60.md) | A member with no archive retired one that had the only copy. |
| [archive-61](archive-61.md) | A member denied video that the others had. |
| [summary-50](summary-50.md) | A member that was cut off counted the next match in the last one's summary. |
| [summary-51](summary-51.md) | A member that returned made every summary count televisions twice. |

## Orders and the group

| bug | in short |
| --- | --- |
| [group-10](group-10.md) | A member with a full disk said that an ended match was live. |
| [group-11](group-11.md) | A member that was back from a freeze or a cut said that it was well, and gave an old programme. |
| [group-12](group-12.md) | A restarted group answered without a confirmed order. |
| [group-13](group-13.md) | A reboot, or the loss of every disk, put the clock back, and viewers played late. |
| [group-14](group-14.md) | With no majority that could save, the leader was healthy and blamed the encoder. |
| [group-15](group-15.md) | A leader whose disk slowed by degrees kept the lead. |
| [group-16](group-16.md) | One member on a thin or lossy line stopped the broadcast. |
| [group-17](group-17.md) | A clean restart beside a dead member stopped the group. |
| [group-18](group-18.md) | One member's wrong delay kept the other two down. |
| [group-19](group-19.md) | A member that had missed a change of ladder could not start. |
| [group-20](group-20.md) | A retired machine's log replaced that of a group which had lost its disks. |
| [group-21](group-21.md) | An image from a time alone signed beside the group that had grown again. |
| [group-22](group-22.md) | A member never caught up on a line of 1.6 times the stream. |
| [group-23](group-23.md) | A member could be retired beside one that could not keep up. |
| [group-24](group-24.md) | A log that nobody read hung the origin, an encoder or a tracker. |
| [group-25](group-25.md) | A hung disk stopped every TLS handshake. |
| [group-26](group-26.md) | The verdict was green with every listed tracker dead. |
| [group-27](group-27.md) | A group's metrics said 17 MB sent, for 64. |
| [group-28](group-28.md) | Doctor passed four set-ups that cannot work. |
| [group-29](group-29.md) | An encoder went round a group for ever, because one member was slow. |
| [group-30](group-30.md) | Two members that are stopped together beside a dead one do not start again. |
| [order-1](order-1.md) | A new ladder dropped the history, and repeats were refused. |
| [order-2](order-2.md) | A restore after a new ladder stopped the encoders. |
| [order-3](order-3.md) | `group add` was confirmed, and added nothing. |
| [order-4](order-4.md) | A restart, a backup or a blank member undid a retire. |
| [order-5](order-5.md) | A refused replacement retired the old member. |
| [order-6](order-6.md) | An abandoned order ran when a member woke. |
| [order-7](order-7.md) | One order ran twice. |
| [order-8](order-8.md) | A backup of release 0.1 passed for the original. |
| [order-9](order-9.md) | A group that was restored from one copy used numbers again. |
| [order-10](order-10.md) | Old secrets put a group on air under an earlier link. |
| [order-11](order-11.md) | An upgrade filled a tight disk, and neither release started. |
| [order-12](order-12.md) | An encoder's backlog from before the start went out. |
| [order-13](order-13.md) | A lost or restored disk aired the test card, or served nobody. |
| [order-14](order-14.md) | Matches' IDs were used again after a restore. |
| [order-15](order-15.md) | An upgrade published a secret link. |
| [order-16](order-16.md) | A new key kept a retired member's tokens. |
| [order-17](order-17.md) | A second take-over left out a segment. |
| [order-18](order-18.md) | A stalled feed interleaved two encoders. |
| [order-19](order-19.md) | A standby ignored a main encoder on a slow line. |
| [order-20](order-20.md) | A file at full speed was thrown away. |
| [order-21](order-21.md) | A short, silent cut lost a segment. |
| [order-22](order-22.md) | A used name was begun again. |
| [order-23](order-23.md) | A backup from the day of setting up began the numbers again. |
| [order-24](order-24.md) | The link lagged a command, and named members that had gone. |
| [order-25](order-25.md) | Another broadcast dropped the relays that commands had added. |
| [order-26](order-26.md) | `group alone` ran at a retired or stale member. |
| [order-27](order-27.md) | `match` misread a short day, summer time and match 0. |
| [order-28](order-28.md) | `group import` failed with `key` in the settings. |
| [order-29](order-29.md) | A new ladder was refused after a quick stop. |
| [order-30](order-30.md) | A restore onto a slow clock used numbers again. |
| [order-31](order-31.md) | A request that was held up aired twice after a lost disk. |
| [order-32](order-32.md) | A number that an image used again kept its address in HLS. |
| [order-33](order-33.md) | A match that was recovered from a viewer lost its first half. |
| [order-40](order-40.md) | A backup from before the first match airs whatever it is fed. |
| [order-41](order-41.md) | After a restore between matches, waiting viewers have the reason `no_signal`. |
| [order-42](order-42.md) | A take-over between erratic encoders repeats over a segment, or leaves one out. |
| [order-43](order-43.md) | Two passthrough encoders with one source address but different clocks lose or repeat video. |
| [order-44](order-44.md) | A group's next broadcast lacks the servers that commands added. |
| [group-40](group-40.md) | A group that 0.3 prepared never began. |
| [group-41](group-41.md) | A member looked unwell for 2 s after it was reconnected. |
| [group-42](group-42.md) | The last member to be retired restarted as the origin. |
| [group-43](group-43.md) | A retired machine stopped a single origin that had lost its disk. |
| [group-44](group-44.md) | An origin that stopped during its first `group add member` never started again. |
| [order-50](order-50.md) | The segment that was being made at `match start` went out. |
| [order-51](order-51.md) | A start just after a reboot aired the encoder's backlog. |
| [order-52](order-52.md) | The break between two matches was numbered as skipped video. |
| [order-53](order-53.md) | A rehearsal's segment came out of a broken line, and began a match. |
| [order-54](order-54.md) | A rehearsal that had stopped became a live match. |
| [order-55](order-55.md) | A former encoder's receipt cut a recorded match short. |
| [order-56](order-56.md) | An image from before the first segment signed number 1 again. |
| [order-57](order-57.md) | The next broadcast forgot commands that were given to 0.3. |
| [order-58](order-58.md) | The next broadcast of a channel with a programme aired by itself. |
| [order-59](order-59.md) | A member that had once doubted a request believed the next, however much later. |
| [order-80](order-80.md) | An upgrade that also began another broadcast gave out a secret link. |
| [order-81](order-81.md) | A trial with synthetic noise put a new broadcast on air for good. |
| [order-82](order-82.md) | A standalone tracker never gave the list of servers back. |
| [order-90](order-90.md) | After a lost disk, a blip of the feed kept the channel off air. |
| [order-91](order-91.md) | A request that was held up could air its segment twice after a lost disk. |
| [order-92](order-92.md) | A single origin that woke from a freeze refused video that was not yet due. |
| [order-93](order-93.md) | The next broadcast brought back a relay and a CDN that one member's settings had dropped. |
| [order-94](order-94.md) | A lost disk published a link that an upgrade had kept secret. |
| [order-95](order-95.md) | A false start gave its title to the end of the match before. |
| [order-96](order-96.md) | A match that started just after the last had a short delay, and then a false pause. |

## Tests that failed by chance

| bug | in short |
| --- | --- |
| [test-20](test-20.md) | The test of random kills failed on a busy machine. |
| [test-21](test-21.md) | Tests and the group's demo gave a port back before they used it. |
| [test-22](test-22.md) | The origin's tests blamed the group for skips that a stalled process had caused. |
| [test-23](test-23.md) | A test of two relays with one key failed by chance. |
| [test-24](test-24.md) | The origin's tests failed when the race detector slowed all of them at once. |

## Connections

| bug | in short |
| --- | --- |
| [wire-1](wire-1.md) | A server that could be reached only at its second address fed nobody. |
| [wire-2](wire-2.md) | One stalled interface starved the viewers on another. |
| [wire-3](wire-3.md) | At a delay of 4 s, a router's new address can cost a viewer segments. |
| [wire-10](wire-10.md) | One neighbour's flood cost the others packets. |
| [wire-12](wire-12.md) | `watch` passed its download limit in its first 10 s. |

## Upgrades and old files

| bug | in short |
| --- | --- |

## Channels and the ladder

| bug | in short |
| --- | --- |
| [channel-off](channel-off.md) | Replacing members lost the recordings of a channel that was off |
| [channel-main-table](channel-main-table.md) | Removing the main channel's table published its link, and deleted its video |
| [channel-healthz](channel-healthz.md) | A relay's /healthz gave away an unlisted channel |
| [channel-ingest](channel-ingest.md) | The origin refused the ladder that it had advised |
| [channel-rename](channel-rename.md) | A renamed channel stopped the whole origin after a lost disk |
| [channel-invitation](channel-invitation.md) | Removing a channel took the relay and tracker from the main one |
| [channel-replays](channel-replays.md) | Replays took a sixth of the upload for each channel |
| [ladder-busy](ladder-busy.md) | Beside a busy channel, a match started at 401 kbps |
| [ladder-reboot](ladder-reboot.md) | An encoder that started with a rebooted origin never followed the ladder |
| [ladder-restart](ladder-restart.md) | A restart put a ladder that had just fallen back up |
| [chart-upgrade](chart-upgrade.md) | Helm upgrade could stop the broadcast |
| [channel-rebuilt](channel-rebuilt.md) | Rebuilding the members lost the recordings of a channel that was off |
| [channel-relay](channel-relay.md) | A retired relay came back with a channel that was off |
| [channel-lost](channel-lost.md) | A channel whose folder was lost went on air by itself |
| [channel-alone](channel-alone.md) | A channel went on alone beside a member where it was off |
| [channel-export](channel-export.md) | A channel's export could fill the disk on which the others record |
| [channel-delay](channel-delay.md) | A channel's delay_ms was ignored under low_delay |
| [channel-last-tracker](channel-last-tracker.md) | A retirement that one channel refused took its last tracker all the same |
| [channel-put-back](channel-put-back.md) | A channel that returned lacked a relay that an edit had put back |
| [channel-new-relay](channel-new-relay.md) | A new channel listed a relay that the others had given up |
| [channel-bad-disk](channel-bad-disk.md) | One bad archive, of a channel that was off, made every member unwell |
| [settings-rolled-back](settings-rolled-back.md) | Settings that were rolled back with mv were ignored for good |
| [broadcast-deleted](broadcast-deleted.md) | Deleting the last broadcast brought back an earlier one's decisions |
| [channel-old-member](channel-old-member.md) | In a rolling upgrade, a command at a member of 0.5 was undone |
| [upgrade-tail](upgrade-tail.md) | A match that ended beside a member of 0.4 lost its last segment |

## The loader

| bug | in short |
| --- | --- |
| [loader-part](loader-part.md) | A part with the status 200 was played as the file, also by way of the browser's cache. |
| [loader-callback](loader-callback.md) | hls.js 1.4 froze for good. |
| [loader-versions](loader-versions.md) | Earlier players never shared, and gave a false state. |
| [loader-verdicts](loader-verdicts.md) | One fault ended sharing for good. |
| [loader-slate](loader-slate.md) | The guard for narrow lines used an old rate. |
| [loader-quality](loader-quality.md) | The CDN's speed was sampled too seldom. |
| [loader-lost](loader-lost.md) | Viewers stayed with a dead swarm, link or CDN. |
| [loader-folders](loader-folders.md) | A changing token lost most of the saving. |
| [loader-behind](loader-behind.md) | Files that the mesh no longer had were each waited for. |
| [loader-small](loader-small.md) | Consent, the rollout's lot, the example and a message. |
| [loader-second-look](loader-second-look.md) | A slow file was asked for twice, and a backup packager barred viewers for good. |
| [loader-tests](loader-tests.md) | A race in a test looked like a wrong answer. |

## The encoder of a stream as it is

| bug | in short |
| --- | --- |

## The feed's timeline and tracks

| bug | in short |
| --- | --- |
| [breaks-1](breaks-1.md) | Viewers knew of breaks only by the word of the encoder that was on air. |
| [ingest-3](ingest-3.md) | Televisions were told of a match's end up to 19 s early. |
| [ingest-4](ingest-4.md) | A standby that was once held up stayed behind, and repeated that much. |
| [ingest-1](ingest-1.md) | A request that was held up moved a match's edge, and caused take-overs. |
| [ingest-2](ingest-2.md) | A standby whose source was ahead threw its lead away. |
| [feed-301](feed-301.md) | A sound track that was left out went on air, and tracks changed language. |
| [feed-302](feed-302.md) | Televisions changed language when a commentary left. |
| [feed-303](feed-303.md) | An export said `no holes` with seconds missing. |
| [feed-304](feed-304.md) | One advert parted sound, subtitles and timed data from the picture. |
| [feed-305](feed-305.md) | Live DASH with a short first segment never started. |
| [feed-306](feed-306.md) | Subtitles never moved to a backup. |
| [feed-307](feed-307.md) | A new relay listed segments without their advert break. |
| [feed-308](feed-308.md) | An encrypted stretch kept the broadcast off air for as long as it was listed. |
| [feed-309](feed-309.md) | With `low_delay`, a stall added its length to the delay for minutes. |
| [feed-310](feed-310.md) | A change of size in MPEG-TS lost a picture, and a change to interlaced HEVC half the frame. |
| [feed-311](feed-311.md) | A live playlist that had ended went on air. |
| [feed-312](feed-312.md) | ffmpeg's encrypted `single_file` playlist could not be followed. |
| [feed-313](feed-313.md) | A test of a change of codec once found frames missing. |
| [feed-314](feed-314.md) | A break that had ended began again. |
| [feed-315](feed-315.md) | Two signals at one frame had one ID in HLS. |
| [feed-316](feed-316.md) | An interstitial's address gave televisions the encoder's token. |
| [feed-317](feed-317.md) | An overloaded encoder sent timed data out of order. |
| [feed-318](feed-318.md) | A preview could outrun a film's subtitles. |
| [feed-319](feed-319.md) | The first mends of tracks, holes and stalls broke plain feeds. |

## Exports and figures

| bug | in short |
| --- | --- |
| [screens-open](screens-open.md) | Faults of the player's and the dashboard's screens (open). |

## The door

| bug | in short |
| --- | --- |
| [door-relay](door-relay.md) | A relay that restarted in a rush waited behind the crowd. |
| [door-cdn](door-cdn.md) | An origin that restarted in a rush shut out its CDN. |
| [door-pages](door-pages.md) | A tracker kept a copy of the page for each rendition. |
| [door-own-calls](door-own-calls.md) | The origin's calls to its servers were outside `upload_mbps`. |
| [door-office](door-office.md) | Viewers behind one address took each other's turns. |
| [door-lost-turns](door-lost-turns.md) | Five ways in which a stall or a restart voided a turn. |
| [door-put-off](door-put-off.md) | A viewer whose parents had been cut off with it took no turn at a full door, and never numbered its skips. |
| [door-kept-source](door-kept-source.md) | A source that missed two turns out of order was kept for ever. |
| [door-quiet-channels](door-quiet-channels.md) | UDP starved TCP, so a restarted tracker shut out its quiet channels. |
| [door-stalled-children](door-stalled-children.md) | After a stall in a rush, the origin's children queued to get back to it. |

## Regressions of the mesh

| bug | in short |
| --- | --- |
| [mesh-newcomers](mesh-newcomers.md) | Newcomers who came during an outage gave up video that they could have had. |
| [mesh-housemate](mesh-housemate.md) | A second viewer in a home cut a sharer's upload to 30%. |
| [mesh-kick-off-office](mesh-kick-off-office.md) | An office that waited for kick-off never got a lead. |
| [mesh-grudges](mesh-grudges.md) | A viewer never forgave its site. |
| [mesh-silent-relay](mesh-silent-relay.md) | At a short delay, viewers skipped as they left a relay that was cut off. |
| [mesh-cdn-dies](mesh-cdn-dies.md) | When a CDN failed, viewers who had no parents were put out. |
| [mesh-two-children](mesh-two-children.md) | An origin with two children could not slow down for its line. |
| [mesh-sole-source](mesh-sole-source.md) | Viewers stayed at the base long after the origin's line had returned. |
| [mesh-crowded-member](mesh-crowded-member.md) | Viewers stayed on a crowded member for ever. |

## Tests on a busy computer

| bug | in short |
| --- | --- |
| [busy-11](busy-11.md) | A page threw away a good visit on its first guess at the download. |
| [busy-10](busy-10.md) | More tests measured the machine. |
| [busy-9](busy-9.md) | A UDP port was still bound after it had been closed. |
| [busy-8](busy-8.md) | A hidden tab's first visit kept the page's slowed timers. |
| [busy-7](busy-7.md) | The origin's tests asked for a link a moment too soon. |
| [busy-6](busy-6.md) | One late segment after an outage was blamed on the device. |
| [busy-5](busy-5.md) | A test of a busy reader waited for slices that had expired. |
| [busy-4](busy-4.md) | Two more browser tests measured the machine. |

## Upgrades and orders

| bug | in short |
| --- | --- |
| [orders-undated](orders-undated.md) | The upgrade from 0.4 deleted scheduled matches. |
| [orders-emptied-list](orders-emptied-list.md) | A rolling upgrade from 0.4 dropped the CDN, relays and trackers. |
| [orders-undone](orders-undone.md) | An old file undid `rollout 0`, or brought back a relay. |
| [orders-stale-members](orders-stale-members.md) | A blank member whose `members` had all been replaced caught up for ever. |
| [orders-trial](orders-trial.md) | After a trial of `--as-is`, the link had no page until kick-off. |
| [orders-false-seal](orders-false-seal.md) | What a disk image can and cannot seal as whole. |
| [orders-late](orders-late.md) | An order that was shown as not done went on air half a minute later. |
| [orders-only-copy](orders-only-copy.md) | `group retire` gave up the only copy of old matches. |
| [orders-newest-first](orders-newest-first.md) | After a restore, the archive's limit deleted newer matches first. |
| [orders-renamed-relay](orders-renamed-relay.md) | A renamed channel kept a relay's dead address. |
| [busy-1](busy-1.md) | A busy computer's margin cost it whole segments. |
| [busy-2](busy-2.md) | A viewer who skipped the end of a break stayed in it. |
| [busy-3](busy-3.md) | Two tests of early connections raced the page's own limit. |

## Exports, summaries and verdicts

| bug | in short |
| --- | --- |
| [summary-saving](summary-saving.md) | The saving left out over half of what the origin sent. |
| [summary-feed](summary-feed.md) | A feed's outage counted as time with a picture. |
| [summary-files](summary-files.md) | A damaged, missing or old file changed a summary with no doubts. |
| [summary-crashes](summary-crashes.md) | Crashes seconds apart left a summary low or high, with no doubts. |
| [summary-showings](summary-showings.md) | As-is summaries were deleted, restored with no doubts, and hid those of matches. |
| [verdict-refusal](verdict-refusal.md) | Between matches, one wrong token kept the verdict red. |
| [verdict-outsider](verdict-outsider.md) | A machine that was no member silenced the critical alert. |
| [verdict-paywall](verdict-paywall.md) | A paywall's outage darkened the audience, and the verdict was green or grey. |
| [export-base-size](export-base-size.md) | An export that began between key frames was scaled to the base. |
| [export-other-match](export-other-match.md) | An export gave the match before, if the last had no video. |
## The encoder of a stream as it is

| bug | in short |
| --- | --- |
| [asis-early](asis-early.md) | The encoder left 404s in the CDN's cache. |
| [asis-greedy](asis-greedy.md) | A rendition that could not be shared was fetched without end, and not counted. |
| [asis-token](asis-token.md) | The encoder's token was published. |
| [asis-forgotten](asis-forgotten.md) | A difference between viewers was forgotten. |
| [asis-etag](asis-etag.md) | With nginx's ETag, a viewer played another's watermark. |
| [asis-trial](asis-trial.md) | `doctor` said "shared" of what no viewer could share. |
| [asis-like-names](asis-like-names.md) | Like names in two folders were taken for a watermark. |
| [asis-offer](asis-offer.md) | One bad rendition ended the encoder, and one failed reading lost the list. |
| [asis-breaks](asis-breaks.md) | A break that overran, or spanned periods, stopped all sharing. |
| [relay-two-secrets](relay-two-secrets.md) | Relays with different ticket flags refused each other's televisions. |
| [asis-second-look](asis-second-look.md) | Missing files ended sharing for good, and other faults of the first fixes. |
| [break-no-feed](break-no-feed.md) | The end of a break was taken for a lost feed. |

## Found by counting messages

| bug | in short |
| --- | --- |
| [loader-unfed](loader-unfed.md) | Every loader told the origin that it had no video, and was given a place. |
| [loader-first-slice](loader-first-slice.md) | Each new file held back its own upper slices. |
## What was left in the encoder

| bug | what happened |
| --- | --- |
| [asis-backup](asis-backup.md) | A backup's files had the main packager's names, and unsigned files were not counted. |
| [asis-address](asis-address.md) | A watermark that goes by a viewer's address alone passes. Open. |
| [feed-left](feed-left.md) | Late sound was silent, a still or a pause was a hole, a lost frame was not, and a take-over at an advert was unproved. |
| [feed-stalled-camera](feed-stalled-camera.md) | An export said `no holes` with 15 s missing. |
| [feed-hold-match](feed-hold-match.md) | A match that began in the wait for late sound had earlier video. |
| [feed-hold](feed-hold.md) | One late commentary delayed everybody for good. |
| [feed-uneven](feed-uneven.md) | Passthrough listed a late picture as lost. |
| [feed-slate](feed-slate.md) | A looped slate kept the standby off air (partly open). |
| [asis-backup-folder](asis-backup-folder.md) | A backup in the main packager's folder was refused. |
## What was left in the origin

| bug | in short |
| --- | --- |
| [upgrade-secret](upgrade-secret.md) | A tracker and an origin of different releases took no visit by UDP. |
| [upgrade-late-member](upgrade-late-member.md) | A member rebuilt with 0.4 emptied the list of servers. |
| [summary-late](summary-late.md) | A summary with no doubts rose, or lacked viewers' last reports (partly open). |
| [summary-group](summary-group.md) | A group's earlier broadcast was said to be restored. |
| [asis-twice](asis-twice.md) | The dashboard counts a viewer twice after a change of rendition (open). |

## The loader's saving

| bug | in short |
| --- | --- |
| [loader-tail](loader-tail.md) | Viewers bought twice the tail. |
| [loader-hiccup](loader-hiccup.md) | A hiccup that passed for a full line cost five or six files. |
## The origin, tested again

| bug | in short |
| --- | --- |
| [summary-held-twice](summary-held-twice.md) | A wait for the feed counted twice if a member was away. |
| [channel-off-tail](channel-off-tail.md) | A channel that was off lost its last segment as the members were rebuilt. |
| [summary-leavers](summary-leavers.md) | Viewers who left during a pause, or with no majority, left no doubt. |
| [relay-presumed](relay-presumed.md) | A relay that presumes a match's end gives two entries for one place (open). |

## Introductions

| bug | in short |
| --- | --- |
| [rush-unmixed](rush-unmixed.md) | A tight mesh that grew from single contacts lost the base. |
## Wrong answers that were left

| bug | in short |
| --- | --- |
| [export-opener](export-opener.md) | An export had 1,001 pictures for 40 s: the black one that gives it its size (open). |
| [export-between](export-between.md) | An export blamed the feed for the time between matches, and did not wait for a second that was closing. |
| [app-refusal](app-refusal.md) | An app's refusal of one viewer turned the verdict red. |
| [archive-restored-full](archive-restored-full.md) | After a restore, a full archive with no matches recorded nothing. |
| [summary-lone-tracker](summary-lone-tracker.md) | With a standalone tracker, crashes lost reports, with no doubt. |
| [half-segment](half-segment.md) | A base of which a browser showed half counted as played. |
| [census-late](census-late.md) | A member that has been away can count viewers who have left (open). |
| [late-stamp](late-stamp.md) | The audit dated a question too late on a starved machine. |
| [passthrough-slow-slate](passthrough-slow-slate.md) | A slow slate made passthrough drop the video before it. |
| [passthrough-upper-gap](passthrough-upper-gap.md) | Pictures that only the top rendition lost were in no hole. |
| [channel-archive-survived](channel-archive-survived.md) | A channel whose archive survived its disk went on air under another link. |
| [channel-off-in-a-rebuild](channel-off-in-a-rebuild.md) | Rebuilds lost a channel that was turned off meanwhile, or that the saved secrets did not name. |
| [summary-edges](summary-edges.md) | An outage across kick-off was left out, and one across full time was all charged to the match. |
| [summary-upgrade](summary-upgrade.md) | An upgrade from 0.5 in a match counted reports twice. |
| [match-edge-backlog](match-edge-backlog.md) | A stall across `match end` left pictures in neither match, and in no hole. |
| [walled-rush](walled-rush.md) | In a rush, a viewer behind a strict NAT waited up to half a minute. |
| [few-parents](few-parents.md) | A viewer in a poor corner kept too few parents (partly open). |
## Dishonest viewers

| bug | in short |
| --- | --- |
| [false-reach](false-reach.md) | A viewer that overstated its reach took whole parents, and every root (partly open). |
| [lone-usurper](lone-usurper.md) | A liar who leads the whole audience holds it to the base (open). |
| [unasked-copies](unasked-copies.md) | A small audience is sent blocks that it has already (open). |
| [fuzzers-behind](fuzzers-behind.md) | The viewer's fuzzers sent none of the newer messages. |

## Feeds and players that change

| bug | in short |
| --- | --- |
| [feed-rate-stays](feed-rate-stays.md) | The frame rate of a feed's first ten pictures stayed for the whole match. |
| [passthrough-silent-match](passthrough-silent-match.md) | Passthrough that began in an advert left the match silent. |
| [relay-upgrade-commentary](relay-upgrade-commentary.md) | Upgrading relays from 0.5 stopped a television on a commentary. |
| [asis-dash-breaks](asis-dash-breaks.md) | A DASH break with no length stopped all sharing, and one in other sizes was `no_feed`. |
| [app-last-match](app-last-match.md) | An app that reloaded for the next match was given the last. |
| [screen-ticket-faults](screen-ticket-faults.md) | A paywall's hiccup turned the fallback off, and a refusal of a relay's HLS was blamed on the internet. |
| [feed-still-ladder](feed-still-ladder.md) | A lone rendition that begins with a still keeps the still's bitrate (open). |
## The door after a stall

| bug | in short |
| --- | --- |
| [frozen-rush](frozen-rush.md) | The door was slow to recover from a stall, and could collapse. |
| [slow-greeter](slow-greeter.md) | A newcomer whose one contact failed it waited up to 5 s to ask again. |
| [door-renewals](door-renewals.md) | Invitations took much of a small origin's upload. |
| [door-cdn-http1](door-cdn-http1.md) | A full door reset a new address of a CDN that offers only HTTP/1.1. |
## The explorer's failures

| bug | in short |
| --- | --- |
| [outage-blame](outage-blame.md) | Viewers left good parents, and forgot their download's limit, just as a backlog began. |
## Admission

| bug | in short |
| --- | --- |
| [false-queue](false-queue.md) | In a rush, newcomers queued themselves in a mesh that had room. |
| [false-start](false-start.md) | A newcomer began with nothing in hand, and was then put out. |
| [held-not-played](held-not-played.md) | A viewer that had lost its place skipped bases that it held. |
| [false-narrow](false-narrow.md) | In a tight mesh, viewers took their parents' queues for a narrow download. |
