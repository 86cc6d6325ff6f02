package dev.reprise.state.memory;

import static dev.reprise.state.memory.PagePool.PAGE_BYTES;

import dev.reprise.state.offheap.Native;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** An object on its way to the store, held in pages of the budget until it is released. */
public final class PageBuffer extends OutputStream {
  private final MemoryBudget.Account account;
  private final List<Long> pages = new ArrayList<>();
  private int room;

  public PageBuffer(MemoryBudget.Account account) {
    this.account = account;
  }

  @Override
  public void write(int value) {
    write(new byte[] {(byte) value}, 0, 1);
  }

  @Override
  public void write(byte[] bytes, int offset, int length) {
    for (int done = 0; done < length; ) {
      if (room == 0) {
        pages.add(account.take(PAGE_BYTES));
        room = PAGE_BYTES;
      }
      int step = Math.min(room, length - done);
      Native.write(pages.getLast() + PAGE_BYTES - room, bytes, offset + done, step);
      room -= step;
      done += step;
    }
  }

  /** Views of what was written, valid until {@link #release}. */
  public ByteBuffer[] content() {
    var buffers = new ByteBuffer[pages.size()];
    for (int i = 0; i < buffers.length; i++) {
      buffers[i] = Native.buffer(pages.get(i), PAGE_BYTES - (i == buffers.length - 1 ? room : 0));
    }
    return buffers;
  }

  public void release() {
    pages.forEach(page -> account.giveBack(page, PAGE_BYTES));
    pages.clear();
    room = 0;
  }
}
