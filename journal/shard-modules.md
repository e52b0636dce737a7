# The structure of the shard crate

## Problem

`Applier` had 268 methods in 53 files, so any module could call any other without an import. Even so, the imports of 19 modules formed one cycle.

## Options

| Option | Result |
|---|---|
| A type per concern that wraps the `Applier` | Not built. Each would need the whole context, so only the spelling of calls would change |
| One order of all modules | Not possible. A change of an inode revokes leases and updates usage, and a grant or a usage report writes inodes |
| **Functions in their modules, and an order of directories** | `Applier` keeps 3 methods. Each call between modules is an import, and none leads to a later directory |

Cycles remain within `namespace`, `trees` and `workflows`, and the methods of `Reader` are still spread over the modules.

## Trap

A script moved the code and regenerated the mutants. It shortened `convert::<Header, super::Header>` in the conversion of format 1 to
the same type twice, since a macro declares the old one. Only unrelated compiler errors in that file revealed it.
