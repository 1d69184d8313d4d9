# An import by the nodes failed obscurely across an upgrade

**Found by** the tester of the operator's tools.

**How it showed.** It failed with "malformed record".

**Cause.** Its plan was stored with no version, and the layout had changed.

**Fix.** A plan starts with a tag, and an import whose plan has another fails at once and says to start it again. It is not carried on, because each release so far has
changed how files are decoded, and the array would mix two decodings.

**Test.** `a_plan_of_an_earlier_release_is_refused_by_name`, in the `outside` crate.

**Cost.** Such an import starts from the beginning.
