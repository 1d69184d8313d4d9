# When a URL expires

A Zarr URL gave 200, then 410, and then 200 again after a change of leader. The leader judged it by its own running copy of the catalog's
clock, but a new leader starts from the clock of the last entry in the log, and a quiet cluster logs nothing.

Everything else that ends by time (ttls, retention, kept work, uploads, labels) ends in a logged entry, and reads look only at the state.
Tokens do not expire, and request ids are forgotten by count. So URLs were the only thing that could come back.

| Option | Why not, or why |
|---|---|
| Log each expiry in the leader's round, once a second | A reader can be told 410 up to a second before that. It is kept, for URLs that nobody reads |
| Log the expiry before answering any read or list that depends on it | Chosen. A URL works for as long as it is in the state, and no clock is consulted for the answer |
| Leave the rest as it was | An election could still add five minutes or more to a URL's life, and a stop of the cluster all of its length, past the date that the user was shown |
| Also end it by the leader's date | One wrong date would end every URL for good |
| Also end it by the date of a majority of the voters, from their heartbeats | Chosen. Two wrong dates, either way, end nothing early. A new leader holds URL reads until it has heard a majority, for two seconds at most |

Arrays keep the catalog's clock alone. Deleting one early cannot be undone, while a URL that ends early is simply made again.

Both faults were first shown in the catalog's simulator (`tests/access.rs`).

## URLs with no date

Release 0.1.0 stored no end date, so a URL for 20 seconds worked after a stop of 25 seconds and the upgrade. A date cannot be worked out afterwards, since a snapshot
does not say when a URL was made. Counting such URLs as expired would change what old log entries do when they replay. So the leader revokes them with an ordinary
entry, before it answers for any of them. It also waits for the voters' dates before it records a new URL, where it used to go on without.
