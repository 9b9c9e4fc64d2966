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

The users' manual now has 22 pages and about 230 KB. The text as a whole has not shrunk: the contributors' pages moved to `design/`, `crates/audit` and `benchmarks/workloads` with few
changes, and some 150 KB of rare cases went to READMEs, mostly word for word. Those keep their old style, and repeat the rules that they refine. The earlier choice to keep small topics on
pages of their own was given up: erasure joined history, the change feed joined auditing, and the second region joined recovery.

To find what the rewrite had dropped, each old sentence was matched by its words against every new paragraph. Of some 170 with no close match, most had been reworded, and about a dozen limits and reasons
were put back. That check does not find a sentence whose meaning has changed.

The manual offers the lock under one name. `RetryMiddleware`, `retry`, `locked` and `yielding` are unchanged in the code, and Node's `retry` is still needed for TypeORM.
The rule for sizing, a core for each 90 transactions a second, is only the ratio of [the run on 500 machines](thousand-machines.md). One machine needs a twentieth of that, so the rule errs on the large side.

## A trial by a new reader

The reader was a model, which knew SQLite and worked from the README, `docs/`, the changelog and `--help`. It typed the manual's lines for ten tasks, on one machine with other ports, programs that were
built already, and packs in a folder. It then mended the pages itself, and ran the lines that it added. No second reader has tried them.

| task | looked first in | what happened | change |
| --- | --- | --- | --- |
| Move a file in, and run a program unchanged. | quickstart | It worked as written. | none |
| Set up Django and SQLAlchemy, with ids. | frameworks | It worked: of 160 transactions by four Django processes, one was busy. The page did not say to install a package, or how SQLAlchemy's ids are set. | a link and a command |
| Find who changed a row, and undo a `DELETE`. | auditing, symptoms | `blame` worked. The only advice was `restore`, which also undid a later booking. | "Undoing a mistake", in history |
| End a hold on the lock. | symptoms | It worked, but the first line, `locks 'tenants/*'`, fails where there are no tenants. | `locks '*'` |
| Start a cluster with TLS, and give an auditor a token. | deploy, security | The sample certificate has a DNS name, and `cluster up` advertises 127.0.0.1, so no client connected. The only sample token could not run `status`. | `IP:`, and two more tokens |
| Back up, lose everything, and recover. | recovery | The drill worked, and so did a recovery after both stores were deleted. | none |
| Create 20 tenants, and migrate them. | tenants | Nothing said how a template is made, and `sql` does not create one. A tenant that was created after the migration had the old schema. | a line for each |
| Use the gateway with curl. | gateway | **It failed from the manual alone.** "SQL at `/db/NAME/`" gives 404, and no page had the path, the body or the header. The reader knew Hrana. A sign-up was denied a template outside its token's scope. | two `curl` lines, and the rule |
| Erase a customer. | history | The steps worked. But a purge succeeds while the window still has the row, and a recovery from the backup brought the erased row back, since the window had been shortened. etcd's log still had the name too. | each is said in its step, or in the limits |
| Size 2 TB at 5,000 a second, and upgrade from 0.1.0. | sizing, deploy | Only read. The example has these very figures, so it tested little. It gave no memory. `upgrades.md` looked like the page for upgrading, and is for contributors. | the memory |

Three things were the programs' and not the manual's. `pagefold --version` and the wheel said 0.1.0. With a token for one tenant, `status` said "no server answers" before the true reason.
For a table with exact ids, `hot` advised random ids and pointed to `--statements`, which listed none.
