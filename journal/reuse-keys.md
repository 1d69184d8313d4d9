# How a reuse key knows an operator

**Problem.** An operator's part of a reuse key was the hash of its postcard bytes, and postcard writes a variant as its
place in its enum. A review added one function in the middle of `Function` and restarted a cluster. `minimum` then had the
key that `maximum` had had, linked its bricks, and committed its cells. Only the frozen messages noticed a change, and
following their advice changes no key. `StencilKind` had a comment that said to add at the end. The other enums had none.

**Options.**

| Option | Judgement |
|---|---|
| Say "add at the end" on every enum | It is the rule that had already been forgotten |
| Hash the release's number | Safe between releases, but every upgrade would lose all kept work, and builds between releases would still collide |
| A hand-written name for each variant, with its fields listed | A field that is left off the list is a wrong answer too |
| JSON | It writes NaN and both infinities as `null`, so different operators could share a key |
| MessagePack with names | Chosen |

The catalog already stores jobs in that form, so the names were frozen anyway, and new fields are hashed without anybody
remembering them. An outline is hashed once for each operator in a stage, so the longer bytes cost nothing that matters.
Keys of slabs stay in postcard, and hold only numbers, text and other hashes.

Each operation also has a revision, in `core/outline.rs`. A stack's is the sum of its layers', since otherwise a mended
smoothing would reuse old work whenever the planner had stacked it.

`core/tests/outlines.txt` freezes 54 keys, and its test fails for any variant that has no line there. All keys changed once
with this, so the first run of each job after the upgrade computes everything.

The catalog's own hashes, of remembered requests, placements and the trail, still know a variant by its place, and so do stored
labels. Old logs must replay to the same state, so those cannot change. `catalog/tests/variants.rs` freezes the order of their enums.
