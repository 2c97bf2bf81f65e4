"""LangGraph's checkpointer. A thread is the namespace checkpoints/THREAD, and below it lie:

heads/NS                    a record for each checkpoint, by its id; it makes the others count
values/NS/CHANNEL           the channel's values, each as a change to an earlier one
writes/NS                   a record for each call of put_writes
transcripts/NS/TRANSCRIPT   a record for each append
pieces                      the content of any of those that is too large for one record
marks                       two empty records, whose revisions tell when a checkpoint was saved, and any was dropped
"""

from ._saver import LetheSaver

__all__ = ["LetheSaver"]
