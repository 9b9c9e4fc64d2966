# A manual of today's product

**The problem.** The README had grown from 6 KB to 59, of which 53 were the known issues. It gave four rates for one workload, each from another commit. Newcomers could not find
a list of settings, a URL with several servers, or how to install from git.

| option | why not |
| --- | --- |
| Keep the known issues' long rows, on a page of their own. | They were lists of conditions that nobody could use. Each script's head has those, so a row now says what happens and what to do. |
| Merge auditing into history, and the workloads and the fault check into testing. | Testing would be 37 KB on three topics. They stay pages of their own, beside those in the README's table. |
| Keep old figures for the workloads that were not measured again. | A reader can't tell which are current. They are in [benchmark-runs.md](benchmark-runs.md) and [fleet-runs.md](fleet-runs.md). |

`clients.md` became `quickstart`, `transactions`, `frameworks`, `unchanged-programs`, `import-and-sql` and `settings`, and `operations.md` became `deploy` and `repairs`. The old changelog is
[changes-in-23cab19.md](changes-in-23cab19.md), and its upgrade steps that still hold stay in the new one. Those moves broke over a hundred links, so `scripts/check-links` now runs in CI.

The table of what decides a commit lost its counts of lines, which had gone stale. `scripts/count-core` gives them: about 33,500, against an aim of 10,000.

## The second rewrite, for 0.2.0

**The problem.** The manual had grown back to 35 pages and 506 KB. Each fix had added its exception where the rule stood, until pronouns replaced nouns. A trial found no page for a
stack, a symptom or the size of a cluster, six names for the lock, and commits' hashes as the names of releases.

| option | outcome |
| --- | --- |
| Shorten the sentences, and keep every case. | Not tried again. That is how the pages became unreadable. |
| Delete the rare cases. | No. Most are limits that still hold, and nothing else states them. |
| Move them into the modules' comments. | No. One rule often spans several modules, and a user who meets an odd error could not find it. |
| Keep the rule, an example and the limits that a user meets, and move the rest to a README beside the code. | Chosen. |

The users' manual now has 22 pages and about 225 KB. The text as a whole has not shrunk: the contributors' pages moved to `design/`, `crates/audit` and `benchmarks/workloads` with few
changes, and some 140 KB of rare cases went to READMEs, mostly word for word. Those keep their old style, and repeat the rules that they refine. The earlier choice to keep small topics on
pages of their own was given up: erasure joined history, the change feed joined auditing, and the second region joined recovery.

To find what the rewrite had dropped, each old sentence was matched by its words against every new paragraph. Of some 170 with no close match, most had been reworded, and about a dozen limits and reasons
were put back. That check does not find a sentence whose meaning has changed.

The manual offers the lock under one name. `RetryMiddleware`, `retry`, `locked` and `yielding` are unchanged in the code, and Node's `retry` is still needed for TypeORM.
The rule for sizing, a core for each 90 transactions a second, is only the ratio of [the run on 500 machines](thousand-machines.md). One machine needs a twentieth of that, so the rule errs on the large side.
