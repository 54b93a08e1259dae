// Between an evaluator's stack and a kernel's. kernel/abi.h has the layout.
#define STACK_MASK 0x3fffffff
#define OWN_STACK -16
#define HOST_STACK -8

        .intel_syntax noprefix
        .text

// void lazuli_kernel_resume(char* memory) returns when the kernel next suspends. arena.cc makes the first frame.
        .globl lazuli_kernel_resume
        .type lazuli_kernel_resume, @function
lazuli_kernel_resume:
        .irp register, rbx, rbp, r12, r13, r14, r15
        push \register
        .endr
        mov [rdi + HOST_STACK], rsp
        mov rsp, [rdi + OWN_STACK]
        .irp n, 0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15
        vmovups ymm\n, [rsp + 32 * \n]
        .endr
        add rsp, 512
        .irp register, rdi, rsi, rdx, rcx, rax, r8, r9, r10, rbx, rbp, r12, r13, r14, r15
        pop \register
        .endr
        ret
        .size lazuli_kernel_resume, . - lazuli_kernel_resume

// Context::suspend, in LLVM's `preserve_all` convention, which leaves it r11.
        .globl lazuli_kernel_suspend
        .type lazuli_kernel_suspend, @function
lazuli_kernel_suspend:
        .irp register, r15, r14, r13, r12, rbp, rbx, r10, r9, r8, rax, rcx, rdx, rsi, rdi
        push \register
        .endr
        sub rsp, 512
        .irp n, 0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15
        vmovups [rsp + 32 * \n], ymm\n
        .endr
        vzeroupper
        mov rax, rsp
        or rax, STACK_MASK
        mov [rax + 1 + OWN_STACK], rsp
        mov rsp, [rax + 1 + HOST_STACK]
        .irp register, r15, r14, r13, r12, rbp, rbx
        pop \register
        .endr
        ret
        .size lazuli_kernel_suspend, . - lazuli_kernel_suspend

        .section .note.GNU-stack, "", @progbits
